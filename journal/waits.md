# Waits that stopped everybody

## The problem

The commit protocol lost nothing in any test, but seven independent reproductions hung the cluster through what waits around it. In each, something that all share was held while its holder waited for one party:
a user's permits for a mount, the only folding round for a datanode, a machine's four threads for a disk.

The options below were weighed by reasoning, and only those in bold were built. Nothing here was benchmarked.

## A commit that waits for a client

It holds nothing but its place, and the wait ends with its transaction.

| option | why not, or why |
|---|---|
| Exempt a lease's holder from permits | A turn's holder needs the same, and so will the next kind of wait. |
| Answer `PutOff`, and let the client ask again | That restarts the client's deadline, so `--timeout` never comes, and the place is lost. |
| **Take permits for each pass** | Then no cycle can go through them. Only the first pass may be put off for want of them. |

One signal for each session would have woken 10,000 waiters at each end, so each transaction has its own.

We first took the place itself to be harmless. It is not: a commit to two files that waits for one bars the other to the very program that it waits for.
Letting that program pass always could starve the commit, since a mount that writes both files can always hold one. So a claim is narrowed to one file after 3 s, which only a holder under a lock takes, and the patience doubles.

## Folding

A deadline for the whole gathering would alone have cost 30 s for each dense file, with all others waiting. Remembering silent addresses alone does nothing for a peer that trickles. Both were built, and rounds go on beside a slow file.

Our first test of slow peers delayed each call by 3 s. Answers were delayed too, so calls timed out, the gathering failed at once, and the test failed with and without the fix.

## A hung disk

| option | why not, or why |
|---|---|
| Send every read to a blocking thread | Two hops for each read, on machines with one disk too. |
| Ask `mincore` before each read | Three more calls, and a hit on a page that is marked for readahead still starts I/O. |
| One read from the cache at a time for each disk | A hung disk then takes one shared thread, which may be the only one. |
| **Threads for each disk** | It holds whatever call sleeps. Timers and blocking work stay with the process, since a disk's last tasks may want them after its threads have gone. |

## A coordinator that some cannot reach

A datanode asks the other namenodes only when its reports go unanswered. So their counts of callers tell how many are stranded, and not how many could follow them.

| option | why not, or why |
|---|---|
| Give way whenever enough are stranded | If no namenode reaches all, the office goes round, and may rest with the worst. |
| Count stranded clients and workers | Any user could unseat the coordinator. |
| **Also count the datanodes' polls for revocations**, which go to every namenode | No new messages. But it is 16 s late, so for that long a rack that lost power looks like a cut. |

We first gave way after 5 s, if enough stranded datanodes were calling the peer all that time. But they call only every few seconds. To accept any such call would have
unseated a coordinator that is busy because a rack has just died, since datanodes then call the peers too. So we wait until the polls can be trusted.

Neither rule fired at first, for another reason: namenodes encoded their messages in format 1, which drops a new field in silence. They now use their connection's.

The cut must last 17 s with no break, and a namenode gives way for this once in ten minutes. So a link that flaps more quickly costs nothing, and one that flaps slowly costs a few failovers in that time.
It has been run only in the simulator, with twelve datanodes.
