# Are the tests that 0.8.0 changed for ACLs, leases and "up to date" as strict?

An independent check, which wrote none of them, read each change since `f73af8af` and ran it. **Two were weaker, and have been tightened.** The tightening has had no independent check of its own.

| test | what changed | verdict |
|---|---|---|
| `verify/faults/checker/rights.py` | It knows ACLs. | As strict. With no ACL it computes what it did. For every mode and ACL that the load can set, its answer was Linux's on ext4: 30,660 of 30,660. |
| `verify/faults/load/rights.py` | Four in ten modes come with an ACL. | **Weaker** with `--operations`. Before the upgrade is finalized `setfacl` is refused, which was taken for a fault and ended the visit. On seed 18201, 211 of the 305 visits of that time tried nothing, and no verdict said so. They now set no ACL until then, and a run that has tried no right fails. |
| `verify/faults/checker/pipelines.py` | A job that looks for its own effects must not be joined. | It follows the new rule. For such a job "stale after a change" proves nothing, so that now rests on the 80 of 387 pipelines that do not look. |
| `verify/sim/src/leases.rs` | A stat has its ACLs, and 3 of 19 changes set one. | As strict, [as planted bugs show](#leases). The ACLs name a group that no reader is in, so they are compared, and never decide an answer. |
| `verify/sim/src/scripts/leases.rs` | A holder's calls are counted together, and not by kind. | As strict: the bound of 40 to 60 now covers all calls. "No query" became "at most two calls", which a renewal and its poll use up. |
| `verify/sim/src/check/staleness.rs` | A published job has a rule of its own. | **Weaker** than that rule allows. [Tightened](#up-to-date). |
| `verify/sim/src/workload/readers.rs` | It excused a refusal that says "from before format 8". | **Too wide.** The simulator has only format 8, and the same words are said of any incomplete record. It never fired in 400 seeds, and is gone. |

## Leases

Seeds that failed, of 100, with the old and the new mix of changes:

| planted bug | without ACLs | with |
|---|---|---|
| A holder answers for 40 terms. | 29 | 29 |
| A lease does not cover its path. | 71 | 59 |
| A new coordinator does not wait out the old terms. | 0 | 2 |

The last is rarely found either way, and has a script of its own. `verify/sim/mutants` has no bug of leases.

## Up to date

The old model cannot stay: today's program fails 346 of its first 400 seeds, since a job's own changes now count. But the new one went further than [the manual](../../docs/reference/job-life.md#up-to-date).

| | it was | it is |
|---|---|---|
| The job has written something. | Any write excused a refusal, though "what they only wrote does not" count. | Only a write of what a task had asked about: by a look, a refused change, a move or a link. |
| A file has gained or lost a name. | Any file that a task came near. | Only one that was asked about. |
| Others changed a name or a listing that a task had seen, and set it back. | Either answer passed, though the model's own comment demanded "stale". | It must be stale. |

The model left 40% of its verdicts on joining open, in 400 seeds. It now leaves 34%, in 1,200, and all of those pass.

Our first two tries at "asked about" failed 20 of 400 seeds and 9 of 1,200. Each case that we read was the model's fault: a task had asked about its own write, or about a name that `data` hid, or had moved or linked a file.
A folder's new time still excuses a refusal and demands none, because of [a known issue](../bugs/job-misses-a-folders-time.md).

## A limit that had become a test of speed

`what_a_users_tasks_print_cannot_use_up_the_reserve` gave its 7,200 attempts 100 s. They take 14 s alone, took 70 beside the suite, and passed the limit once at a load of 205. The limit is now 900 s.
An independent reading found the test wrong, and as strict about the reserve as before. The nodes' logs showed no fault, but hold no count of attempts, so a stall is not ruled out. One of under 900 s would now pass.
