# How a client carries an open transaction through a failover

All figures are from one 32-core machine, with 3 namenodes and 8 datanodes on it, while compilers kept its load
average near 50. They are single runs unless said otherwise, and show orders of magnitude only.

## The problem

A transaction's private writes and read set live in the coordinator's memory, and die with it. With 6,000 tasks open,
some for hours, one failover must not throw their work away. The blocks are safe already, on datanodes; what is lost
is the list of what the transaction did.

## Options

1. **Replicate each operation.** Every `stat` and `mkdir` in a transaction would wait for a two-phase commit, to
   protect against something that happens a few times a year. Reasoned, not built.
2. **Send the whole transaction only at commit.** Nothing to lose at the coordinator, but the client would need its own
   copy of the namespace's rules to answer "does this rename fail?", and the coordinator could not trust its read set.
   Reasoned, not built.
3. **The client logs its requests and replays them.** Chosen. It costs nothing until a failover, and since the same
   operations on the same snapshot have the same effect, the new coordinator arrives at the same writes, the same
   read set and the same inode ids.

## What makes replay correct

- **Reads and failures are logged too.** Two transactions each find that the other's lock file does not exist and
  create their own. The failed `stat` is the only thing that makes them conflict. Tests: `library.rs` on real
  processes, and `resuming.rs` for the log itself.
- **Callers never touch the log.** A Rust future can be dropped at any `await`. Had the caller sent its own request, a
  drop would leave one that the coordinator ran and the log lacks. So callers queue steps, and a task of the
  transaction's own sends them. That task exists only while there is something to send, and lets concurrent callers
  share a request.
- **`unknown` needs a commit that may have left.** A transaction that gives up earlier can never commit, since only
  its client could ask for that, and says `unavailable`. One that gives up later first races its commit with an abort
  for a second, which usually gives the true outcome. "May have left" stays true after a `NeedCopies` answer, because
  a late copy of that request could reach a later coordinator.
- **A renewal names the reign for which it was drawn up.** The first form of the message did not. Reading it over
  showed a hole: a renewal is drawn up, the old coordinator then grants a snapshot, and the renewal is retried at the
  new coordinator, which takes it as the full list and drops that snapshot's versions. Found by reasoning, not by a test.
- **"Awaited" is only for requests that may have gone to an earlier reign.** At first every unanswered first request
  was reported so. A busy client always has one, so the new coordinator might never have been allowed to drop what it
  inherited. Also found by reading.

## What it costs

Replay is lazy: an idle transaction only has its snapshot pinned again by the renewal, and replays when it is next
used. It takes one round trip for each logged request.

| open when the coordinator was killed | from the first new commit until all had committed |
|---|---|
| 1 transaction of 1 request | 3 ms |
| 1 transaction of 10,000 requests | 850 ms |
| 6,000 transactions of 5 requests | 590 ms |

Sending the whole log as one request would cut both of the larger figures, but needs the coordinator to accept a
request that stands for a run of numbers. It has not been built. A replay that makes progress restarts the timeout, so
a long log is slow but not fatal. The log grows with the transaction and is not bounded; it holds no file bytes.

## Participants

Under `pactfs run` and in tasks, many short processes take part in one transaction. One log needs one owner, so they
ask the owner over a Unix socket, and their bytes flow through it. That costs a copy, and saves each of them
credentials, a TLS handshake and a session. Giving them tickets to reach datanodes directly was not built.

| median of 2,000 | |
|---|---|
| connect to the owner and get one answer | 45 us |
| 4 KiB append by the owner | 147 us |
| 4 KiB append by a participant, connecting included | 377 us |

A participant stages its bytes and then sends one step, which the owner acts on only when all of it has come. So one
that is killed leaves only blocks that nothing names, and the commit neither waits for those nor sends their receipts.

## A renewal's own connection

Once, with the whole suite running at the same time, a test that reads an answer of 24 MiB found its session expired. It takes 1.3 s
alone, and did not fail again in 24 runs, half of them crowded onto two cores, so **the cause is from reading**. Renewals shared the connection with that answer. A
server reads no more from a caller that has 8 MiB unread, and a call that times out hangs up on a connection that has delivered no whole
frame. So on a slow enough path a renewal waits behind the answer, tears it down, and meets it again when it is resent. Renewals now have a
connection of their own (799c8c8), which a command that ends within two seconds never opens.

## A coordinator that is slow but answering

In [the crowd that runs a night](runs/scale.md#a-crowd-on-one-machine), the coordinator gets no more of the machine than any of the thousand nodes that wait for it. In one run 190 attempts were cut short, each by a request that had waited its 30 s.
Running them again only adds to such a load, and a real attempt may hold hours of work.

A longer timeout for workers would also keep one that is cut off waiting, with its tasks. So since `35051ea` a worker's request gets its time anew whenever the coordinator answers another, up to ten timeouts in all. With no answers at all it gives up
as before, and commands and libraries are unchanged.

## A replay may be told to skip ahead

The client took a coordinator's `Replay` only if it led backwards, and otherwise gave the transaction up with "an answer that makes no
sense". But a replay can begin at the coordinator, go on to a deposed one that has less of it, and return. The coordinator then
rightly names a later request. The client now goes to any request that it has. The scripted coordinator could only forget
everything, so no test had ever asked for that.
