# Every member answers queries

## The problem

The coordinator answered every query. When 1,000 tasks imported pandas through `data`, its machine took 95,000 segments a second while the other namenodes idled
([the table](full-size-first-changes.md)). Analysts' queries also queued behind the night's commits there.

## The rule

A batch needs every member's vote, so a member's log holds every acknowledged commit. It notes the end of its log, confirms its view with the arbiter as the coordinator does,
and waits for that batch. It never calls the coordinator. The model has the rule and four mutants of it, and each is caught.

The first draft of the rule was wrong in two ways. Both were found by reading the code, and the model could show neither, since it has no stores.

**A member can be ahead of the coordinator.** The coordinator serves from its store, which applies a batch a little after deciding it. A client could see a commit at a member,
and then miss it at the coordinator.

| option | why not, or what it costs |
|---|---|
| The coordinator's reads wait until its store has applied all that is decided, as in Raft's read index | Reads would stop whenever its store cannot be flushed, as on a full disk. They go on today. |
| COMMIT is held back until the coordinator has applied | A member's undecided tail would have no bound, and a view change sends that tail in one message. |
| **COMMIT also says how far the coordinator has applied, and members show no more** | Chosen. COMMIT now leaves after the coordinator's apply, so there are no more messages than before. PREPARE still tells what is decided. |

**A batch can forget versions during a read.** The plan was to read optimistically, and try again if one had. But a listing that finds a row missing may take that for a broken
invariant, and stop the node. So reads share a lock, which the applier takes alone for a batch that forgets. Reads at members are bounded to 32,768 rows, and four long ones at a time.

A member declines while the rows may be old ones, after a cold start or a rollback. The coordinator lets members read only once its first batches have recorded that.

## Choosing a namenode

The client multiplies each namenode's recent round trip by the calls that it has waiting there, and asks the cheapest. After 20 ms at a member it asks the coordinator too.

A member's answer waits for the batches in flight, which under load takes as long as a commit. So "always ask a member" would turn a lone `stat` of 0.1 ms into one of several.
People's clients therefore use the coordinator whenever it is twice as quick. Tasks leave it alone while a member answers within 20 ms.

Side reads stay a path of their own. They need no confirmation and wait for no batch, and joining them would have added both to every map. They share the choice of namenode.
Locating live bytes stays with the coordinator, since only it knows which datanodes are down.

## What it gained

`pactfs bench meta --scale 0.5` on 16 cores of a machine whose load was about 65, in turns. On so busy a machine only the processor times mean much.

| | stats a second, in the worse layout | a lone stat, µs | the coordinator's CPU for the whole benchmark, s | each other member's |
|---|---|---|---|---|
| before | 59,000, 71,000 | 83, 56 | 51, 50 | 6.2, 5.7 |
| after | 103,000, 90,000 | 79, 71 | 42, 39 | 18.7, 17.9 |

On 8 cores the ranges overlapped: 31,000 and 81,000 before, and 47,000 and 59,000 after.

**The total rose by a quarter.** A member's profile is flat, and is led by lookups in the store. We think that is because the benchmark stats each file only five times, and
each namenode now pays for its own first read of it. So one machine cannot show the threefold gain that three could give, and we have not run three.

The troubled night at scale 0.25, on 8 cores of a machine whose load was about 100, gave analysts a p99 of 56, 140 and 43 ms, against 0.7.0's 117, 54 and 51. That shows no gain.

## What the tests catch

Each rule was broken in turn.

| broken | caught by |
|---|---|
| the wait for the log's end | a script, and 13 of the simulator's 450 seeds |
| the confirmation | 2 of those seeds |
| showing no more than the coordinator | a script |
| reading only past the last batch that forgot | no seed, so the replica now has two tests of that lock |

## A count that read zero

`member_calls_per_task` was 0 in the night of 93,633 tasks. The benchmark asked each member for its counters once, for 5 s, and left out any that did not answer, in silence.
A sum over no members is 0. That night was the only one to outlast an idle connection, and the benchmark's own machine was starved, so the new connections probably timed out.
It now tries three times, says so when it fails, and gives no figure unless it has every member's.
