# A shuffle that survives lost links

## The problem

The night did not finish on 484 machines ([scale.md](scale.md)). The network lost some links of about ten of them, and 297,522 attempts
were interrupted. Two mistakes met.

- **One reduce's word lost a holder's runs for everybody.** That stopped the job's other reduces, and the runs were recomputed, perhaps on
  another worker that somebody could not reach. We had treated "I cannot reach it" as "it is gone", which is true only of dead machines.
- **Every job had runs on every worker**, so every job had such a pair, and one machine opened 22,800 connections.

The options below were weighed by reasoning. Only those in bold were built.

## Getting round a lost link

| option | why not, or why |
|---|---|
| Try the reduce on another worker | With ten bad machines among a job's holders, it may take many tries, and with none good it never ends. |
| Strike a holder off only when several reduces complain | The few that cannot reach it still starve. |
| The job falls back to the filesystem after a few starved reduces | It redoes all the maps and reduces, though no run is lost. |
| A third worker relays | It needs a search for one that reaches both, and there may be none. |
| **The scheduler has the holder save its runs** | It needs only the links without which a worker is no use anyway. |

A reduce calls the holder. If that fails, or after 3 s of silence, it also asks the scheduler to have the runs saved, and takes whichever way
opens first. It keeps its attempt and all that it has fetched. A worker that needed such a *detour* waits only 0.3 s for the next half
minute, since it has often lost many links. Those times are chosen, not measured.

Now only a holder's own silence towards the scheduler, or its own failure to save, loses its runs. So a rotten or missing run takes the same
path: the holder is told to save it, cannot, and says so.

Saved runs are still fetched from their holder by those who can reach it. Otherwise one bad link would turn one request of each reduce into one
for each run. That nearly brought a wrong answer, which we saw while writing it: a paused worker may come back with runs from before its job
fell back. So only a run that was shelved by the attempt that now counts is ever fetched, and a test says so.

Two more ways to spin were closed. A holder that keeps going silent and coming back stops its job's waiting reduces each time, so after the third
time the job has all of its runs saved. And a worker whose attempts are interrupted, as when it is cut off from datanodes, was given more after
0.1 s for ever; its rests now double, up to 10 s.

## Fewer connections

| option | why not, or why |
|---|---|
| Wide jobs shuffle through the filesystem | The connections go to datanodes instead, and there is a read for each pair of a map and a reduce. |
| Maps hand their runs to a few keepers | Every byte crosses the network twice, and every reduce's worker still calls the keepers of all jobs. |
| Relay along the rows and columns of a grid | The only true bound, 44 peers at 484. But as many requests, twice the bytes, and a lost link breaks many paths. |
| **A job keeps its maps and reduces to a crew** | Fewer connections *and* fewer requests, and a lost worker touches few jobs. |

Any job may have 32 workers. It takes another only if its stage would otherwise last over a second more, and the worker is idle or the jobs
that have it hold a quarter more slots.

Our first rule let a job recruit once it held half of its crew's slots, which we reasoned that a job below its share soon would. Twenty equal jobs on a
scripted board of 200 workers showed otherwise: the first seven had crews of up to 85, and the other thirteen were stuck at 32. They had all recruited
the workers that came free first, and so competed with each other. Comparing shares directly bounds the unfairness.

**The price.** Above 32 workers, fewer of a shuffling job's maps run beside their input. And one job that fills the cluster for long still
needs all pairs, so a worker now keeps up to 1,024 connections rather than dial again for each reduce. Idle ones closed within a minute, and now do within 30 s.

## How we know

`crates/app/cli/tests/program/jobs/cut_links.rs` puts each of six real workers behind a relay that looks at who calls, and swallows or refuses the calls
of some pairs, or of all. Jobs must give the right answer with **no attempt more than they have tasks**. With
`verify/faults/planted/13-never-save-unreachable-runs.patch`, neither test's first job ended in two minutes. Crews are tested on the scripted board;
[docs/operating/sizing.md](../docs/operating/sizing.md) says what has run on many machines.
