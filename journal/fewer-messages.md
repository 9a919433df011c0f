# Fewer messages to the coordinator

## The problem

[On 500 storage nodes](full-size.md) the coordinator's machine ran out of packets: it answers about 20,000 round trips a second. A third of them were idle chatter, and most of the rest were
tasks' calls. Making each call cheaper had gained only 11 to 21%. So this work counts messages, which hold on a busy machine. Nothing here was run on more than one machine.

`pactfs bench night --json` now reports calls for each task, by kind. The tests in [`messages.rs`](../crates/app/cli/tests/program/messages.rs) hold the calls of four kinds of task, and the idle node's segments.

## A task's calls

These are measured, in a night at scale 0.25 with 1,506 tasks and 8 workers. Two runs of each differed by 0.04 at most in the first row. The figures leave out analysts and heartbeats.

| calls for each task | before | after |
|---|---|---|
| to the coordinator, in all | 4.27 | 2.05 |
| of those, the scheduler's | not counted apart | 1.00 |
| of those, the workers' | about 3.3, if the scheduler made as many as now | 1.05 |
| to the other members | 1.78 | 2.64 |

The scheduler's calls go by jobs, about 30 for each, and the night has 40 jobs at any scale. At full scale they should be about 0.25 for each task, which is reasoned.

Each change removes one kind of call, so its gain can be read by itself:

| change | a task that | calls before | after |
|---|---|---|---|
| Members locate a job's pinned input | maps and changes nothing | 1 | 0 |
| The answer to the first step brings write tickets | uses its transaction | 1 for tickets | 0 |
| A short read says whether the file may be written | patches a file | 1 for its first write | 0 |
| The commit writes the used rows into the record | uses its transaction plainly | 1 | 0 |
| The renewal also checks the transactions | runs for over a second | 1 a second for each user | 0 |
| One session for all of a worker's jobs | is its user's first on that worker | a commit to open it, and one to close it | 0 |

With 24 workers, a night made 211 calls to open or close sessions before, and 35 after, the scheduler's included. A file's deferred reads now travel as one operation and its writes as another, which saves no call. Its gain in bytes and CPU was not measured.

**On one machine the night is no faster.** It took 9.2 and 9.3 s before, and 9.1 and 8.1 after, on 8 cores of a busy machine. With 2 ms of delay and at scale 0.1 it took 4.0 and 4.3 s, in one run each.
The later program also has other changes, to the scheduler above all. The troubled night's longest stall was 0.85 s before and 0.50 after.

### Who locates the input

| option | why or why not |
|---|---|
| The scheduler locates all splits, and each order brings its own | It would spare the members too. But a ticket names its bearer and lasts 10 s, and the worker is not known until the order leaves. The audit log would also name the scheduler in place of the worker that reads. Not built |
| **A member locates each split** | A job's pin is a row, so a member that has the row has every version, and can tell of holes and ends too. It costs the members 0.85 calls for each task |

A member's tickets expire with one that the coordinator gave. Opening and renewing a session now bring such a ticket, so a worker always has one.
A client used to try the coordinator for a side read whenever its last measurement was a second old. With 500 workers that would have been 500 calls a second, so it now does so only when the members take over 20 ms.

### One session for each worker

A session fixed one user's rights, so 500 workers and 9 users could open 4,500 in a night of 6,000 tasks. We weighed keeping sessions longer, which does nothing for a job that runs once a day, and
opening blank ones in advance, which still writes a row for each. In a *shared* session each transaction takes its rights from its own warrant.

- The signed grant holds the user with their groups, so that a replay after a failover runs as the first time did.
- Revoking a user, or taking a group away, aborts their transactions in the same batch. The sequencer also checks the submitter at each commit, for a transaction that began meanwhile.
- Limits on transactions and memory, quotas, `txn list` and `txn abort` go by the transaction's user. Rows of outcomes are charged to the worker.
- A shared session takes no file leases. A batch script's run still has a session of its own.

### The rows in a task's record

The commit cannot fall back to a file if the rows turn out too many, and a worker must look for the targets of new links before it commits. So the commit fills in the rows only for a *plain* transaction: at most 256
operations, with no listing and no link. Any other still asks first, with `DescribeRows`. The worker sends the record's bytes before and after the rows, so what is stored has not changed.

## An idle node

`verify/yardsticks/idle-messages` gave 45 segments a second for a datanode and a worker. It gave 31 with the changes to datanodes and polls, and 13.0 with the workers' streams and a longer hold too.
Its window is 10 s, soon after the start. Over a later 36 s, one node's connections took 11.5:

| | segments a second |
|---|---|
| a datanode's reports, and its poll for orders | 4.1 |
| six polls for revocations | 1.5; with the earlier hold of 8 s, 2.25 |
| a worker's stream, and its polls of the schedulers | 5.9 |

- **Most of the chatter was keepalive probes**, one a second for each long poll. A long poll is no longer probed, unless a call is waiting for its answer. A cut now shows at the poll's timeout, which is 14 s for revocations.
- **An idle datanode reports after two fifths of `datanode_silence`**: 0.8 s by default, and at most 1 s, since the background passes count in heartbeats. One that is in use still reports every 0.5 s.
  Reporting each stored copy at once would have added a message for each block.
- **Orders are pushed** by a second call that only wakes the datanode. Holding the report itself would have needed a way to cut it short for news. Deletions wake nobody.
- A worker keeps up to 1,024 idle connections for ten minutes, in place of 15 to 30 s. An idle connection's detector stops its timer, and the kernel probes it every 5 minutes.

An analyst's first small read used to fetch the list of all datanodes. The answer that locates it now names its holders.

## A call's future

The scheduler's future for one call took 68,768 bytes, the shuffle's 6,320, a namenode's 3,736 and a datanode's 2,104. Each was copied several times on its way into the set of running calls.
It is now built in its allocation, as the machine code shows. The gain in CPU was not measured by itself.

## Wrong guesses

Nights in the profile `dev` showed stalls of 3 to 20 s, against under 2 s for the earlier program in the profile `quick`. That looked like a fault in these changes. With both in `quick` the stalls were alike, at 0.4 to 0.7 s.
