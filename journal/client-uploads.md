# Uploads: telling a paused datanode from a busy one, and packing small writes

All figures are from one 32-core machine with 8 datanodes on one disk, while compilers kept its load average between
45 and 75. Compare them only with their neighbours.

## A paused datanode, or a busy one?

A paused datanode closes no connection. A writer should move past it in well under a second, and the obvious way is a
short timeout on each call. But under load every call is slow, and sending every block again adds to the load.

The client therefore judges the datanode and not the call. One that is answering any of our calls is only busy. One
that has been silent for 100 ms is probed with an empty read, on a connection that carries no uploads. It is passed
over if the probe goes unanswered for 200 ms, or if it answers only probes for a second, as with a stuck disk. A probe
whose own timer fires late counts for nothing, since it was the client that was not running.

Both were measured with no fault at all: 24 clients each put 64 MiB at once, three runs each, alternately. The short
timeout needs no other code, only `Options::datanode_timeout` set to 300 ms.

| | seconds | bytes written by datanodes, for each byte put | blocks short of a copy at the end, of 1,536 |
|---|---|---|---|
| 300 ms on each call | 19.3, 5.4, 5.9 | 6.7, 6.5, 6.6 | 1,413, 1,204, 1,414 |
| judge the datanode (kept) | 4.3, 2.2, 2.5 | 3.3, 3.1, 3.1 | 46, 18, 10 |

The ideal is 3.0. The remainder was not traced; the one-second rule cannot tell a stuck disk from a pause of the one
disk that all these datanodes share, and repair may race a late third copy.

With 16 writers putting 4 KiB files and one reader, for 3 seconds, one run each:

| | slowest put | slowest read |
|---|---|---|
| a datanode paused | 104 ms | 13 ms |
| a datanode killed | 71 ms | 13 ms |

We expected 300 ms for the pause. It is less because two of three copies are enough to commit, and no put waits more
than 100 ms for the third. A block that wants only two copies, or a read sent to the paused datanode before anyone has
noticed, should still wait about 300 ms; that case was not timed.

## Past overload

Judging by our own calls fails when a datanode has very many clients: it is busy, and yet each of them hears nothing for
seconds. They all took its disk to be stuck and sent their blocks to the spares as well, then timed out and sent them
again; and the datanodes wrote every one. `pactfs bench overload blocks --scale 0.25 --step-time 2` showed it, with each of
8 datanodes held to 20 MB/s by a delay in its fsync, so that 51 blocks a second was the limit. One run each:

| callers | 64 | 256 | 1,024 | few again | a datanode's peak memory | p99 at 1,024 |
|---|---|---|---|---|---|---|
| before, blocks a second | 45 | 28 | 19 | 15 | 1,094 MiB | 54 s |
| asking after the block | 47 | 46 | 38 | 41 | 505 MiB | 26 s |

The last step had 16 callers before and 64 after; either fills these disks. The cluster did not even recover when the load
fell, presumably because it was still writing abandoned copies and repairing missing ones.

Now a put that has waited half a second asks the datanode about its own block. While that is in a queue which has moved
within the last second, the wait does not count. A stuck disk, a lost request and a dead connection all fail that test,
and are passed over as before. A writer that is refused by a full queue pauses for up to 4 s, rather than 0.2.

Two others were reasoned about and not built. A short queue that refuses the rest makes every refused part cross the
network again and again. A window in each client that shrinks under delay cannot go below one block, and thousands of
tasks have one block each.

## The third copy

Waiting for it would let one slow datanode set the pace. Never waiting would make the coordinator adopt nearly every
block's third copy in a second commit. So a safe block waits for the rest for half as long as it took to become safe,
between 25 and 100 ms, and the upload then goes on in the background. The bounds are reasoned, not tuned.

## Small writes

A small write is laid at the end of its file's open block in memory, and its operation goes to the coordinator at
once, so that errors come back at the call. The block is uploaded when it is full, at a flush or commit, or when the
client's buffer budget is spent. For 1,000 writes of 4 KiB in one transaction, median of three:

| | |
|---|---|
| a block for each write, awaited (a flush after each) | 3,590 ms |
| packed | 243 ms |

Unpacked blocks uploaded in the background would lie in between, and were not measured; they would still cost 1,000
block rows in place of 4.

A read ticket opens a whole block, so two files must never share one. The client knows paths and not inodes, so any
rename, removal or clone seals all of the transaction's open blocks.

Small writes and streams have separate budgets. With one, a large `put` would keep it spent, and every other
transaction's writes would be sealed one by one. Reasoned, not measured.
