# Towards 1,000 nodes and 24,000 long tasks

**This size has not been run.** 2,000 nodes and 24,000 tasks need over 60,000 process ids, and our machine has 32,768. This page has what we found by reading, and by timing the scheduler's board alone.

## What grows

**One user could have 20,000 transactions open**, so the last 4,000 tasks of one account would have been refused. It is now 40,000. Their memory [has a bound of its own](open-transactions.md).

**The search for stragglers** went through every live attempt at every tick of 50 ms. We gave a board 40 jobs and 24 attempts on each worker, with no sockets, on a busy machine:

| workers | attempts | slots free | median tick, ms | longest |
|---|---|---|---|---|
| 250 | busy | none | 0.2 | 11 |
| 250 | asleep | none | 1.5 | 29 |
| 1,000 | busy | none | 0.9 | 12 |
| 1,000 | busy | 4 each | 7.0 | 56 |
| 1,000 | asleep | none | 7.7 | 93 |
| 1,000 | asleep | 4 each | 14.6 | 342 |

The search now runs once in so many ticks that it averages 4,096 attempts a tick. At 24,000 that is a sixth as often, and a duplicate starts up to 0.25 s later. We did not time it again.
Enrolling 1,000 workers took 8 ms at most, placing 24,000 tasks 0.13 s, and ending them 0.23 s.

Two more grow, by reading, and are left. The table of datanodes is indexed anew, whole, when one of them changes. Each duplicate of a sleeper that gets no free slot looks at every worker.

## Questions for separate machines

Each is one run of `pactfs bench night --cluster keys/client.toml --spread`, with these flags. [The last runs](five-hundred-nodes.md) have the figures to compare with.

| question | flags |
|---|---|
| Does each of 500 nodes do 70% of its work, where no tunnel limits the coordinator's packets? | `--scale 15.6` |
| Do the guards hold for 6,000 long tasks while the coordinator and a rack are lost? | `--troubled --hold 'sleep 31' --start-at SECOND` |
| How long do 1,000 workers take to dial a new coordinator and replay, with cores of their own? | the same, with `--scale 4` and 24 slots |
| Do resting connections and spread runs shorten the night on 494 machines? | `--scale 15.44` |
| Can 494 machines read one cold reference of 64 MiB blocks, in every map of a night? | `--hold 'pactfs cat /ref ...'` |

## 24,000 long tasks, on separate machines

**The question:** with 1,000 datanodes and 1,000 workers, do 24,000 open transactions last through a failover while a night runs beside them, and what does that cost the coordinator, the scheduler and the night's guards?
One machine cannot tell: [its run](runs/beside-the-peers.md#a-thousand-datanodes-and-a-thousand-workers) had process ids for only 2,000 tasks, and its stall may have come from sharing 32 cores.
