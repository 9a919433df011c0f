# The renovation

## The problem

At 7774dd3 the crates imported one way, but the code inside them did not, and it spoke a dialect of its own. We knew that from comparing it with
the codebases that we admire, and could count it afterwards, by running the new checks on the old source.

| | 7774dd3 | now |
|---|---|---|
| circles of imports, as `scripts/check-imports` reports them | 110 | 0 |
| names that two or more types share, outside tests | 185 | 15 |
| planted bugs | 96 | 96 |

`Run` was seven types and `Place` six. Most of the block manager was one struct with public fields, and one crate held the job spec, the scheduler, the worker and the shuffle.
Techniques with well-known names, such as MVCC and hedged calls, appeared under none of them.

The rule was to change no behaviour. Commands, JSON and the names of metrics stay, and every planted bug must still apply, which `scripts/check-planted` checks.

## What was taken out

8bbb67c, just before the moves, removed five ways to start a task sooner: our own `pow`, `_exit`, the allocator's switch, the worker's copy of its program, and the bypass of bash.
Each could stay only if it alone saved 3% of a night's CPU time, and none did. [The trial](cpu-of-a-night.md#five-ways-to-start-a-task-sooner-removed) has the figures.

What the removal cost depends on the machine. On an idle one, a troubled night at half scale went from 5.2 to 5.4 s to 4.9 to 5.0 s, because the worker's copy had been a loss there.
On a busy one of another make, it cost about 6% of the night's CPU time, in two nights. Whole-program optimisation, which came in at the same time, saved 4% there.

Three more things went with the moves. There is one exponential back-off (98aa9ef). Failpoints are compiled out of release builds (07dc583).
There is one parser of sizes and times (e35f647), which does change behaviour: `64M` and `2min` now pass in a spec, and `M` is refused as a unit of time, since flags took it for months and specs for minutes.

## What was moved

| commit | the move | why |
|---|---|---|
| ac920ba | The crates are grouped as `base`, `meta`, `data`, `access`, `jobs` and `app`, and the checks are under `verify/`. | A flat list of 22 crates showed no layers. |
| 07dc583 | `jobs` became `job-api`, `scheduler`, `worker` and `shuffle`. | Python, the monitor and the cluster tools depended on the worker, and needed only the spec and the client. |
| 7a2b596 | The client is layered as `api`, `join`, `txn`, `data` and `link`. | 13 of its 23 files formed one circle. |
| 7648bb2 | The block manager is a registry, a reclaimer, a repairer and their users, each with private state. | Its 21 public fields and 11 locks could be reached from anywhere in it. Its lock order is now written down. |
| efd2b1c | Admission, retries and turns left the namenode's `execute.rs`. | A commit should read straight down. |
| fabd806, ec67ef7 | Each kind of mount has a folder, and the handlers are apart from the caching rules. | Its files, nodes, tree and page cache imported each other. |
| 08b4476 | The simulator's `world` holds only state. `boot` starts programs on it, and `workload` drives them. | The world started the workloads, which used the world. |
| 08b4476 | The simulator's executor knows a process only as a `TaskOwner`. | Each imported the other. |

Most of the other circles were of one kind: a folder's `mod.rs` called its files, and also held a helper or a constant that they used. The helper moved to a file of its own, or to the file that uses it.

## The words

Older entries of this journal may use the words on the left.

| was | is |
|---|---|
| keeper | block manager |
| warden | supervisor |
| allegiance | filesystem id |
| cue | report sequence number |
| race | hedged call |
| whereabouts | map output tracker |
| depot | shuffle store |
| premises | work directory |
| brake | write throttle |
| chores | deferred work |
| waypoint | failpoint |
| bystanders, onlookers | background load, latency probes |
| errands | data tasks |

A name that had several meanings gained a word, as `Job` became `NightJob`, `PipelineJob` and `JobCommand` outside `job-api` (e7a889f).
Each module's first sentence now names its technique, where it has one. The hard ones work an example: MVCC, validation, the view change and group commit (a5f9a36).
Each crate forbids unsafe code, or denies it and names the modules that need it, with the reason.

## What it cost the night

We timed the troubled night alternately after the removals (ac920ba) and after the moves in all crates but `app` (90bbd2f), both without whole-program optimisation. The goal was to stay within 3%.

| | ac920ba, s | 90bbd2f, s | medians |
|---|---|---|---|
| a machine that ran nothing else | 9.77, 9.17, 9.54, 9.64, 9.33 | 9.10, 10.39, 9.46, 10.11, 10.18 | 9.54 and 10.11: **6% slower** |
| a shared one, with the data in memory | 7.17, 9.61, 7.60, 10.55, 8.90 | 7.59, 9.50, 7.55, 7.60, 8.10 | 8.90 and 7.60: 15% faster |

**So 3% is not shown.** The second row is too noisy to count. In the first, the slow runs of both programs are those in which the tasks' own unchanged programs also took 5 to 13% more CPU, and per second of that
CPU the new one is 2% slower. We take most of the difference to be the host, but did not prove it. Two mends of behaviour also lie between the commits (fb6a393, 79c3ba5).

## What was left

- The metric `pactfs_braked` keeps its name, since dashboards may use it, and so does the field behind it.
- Some names are shared on purpose. Each protocol has its `Request`, `Response` and `Refusal`, and a crate may have its `Config`, `Error` and `Result`. A module's locked fields are its private `State`, and each program has its `Arguments`.
  Python's classes are named as Python sees them, and the namespace's `Transaction` is the coordinator's side of the client's.
- `Key` (a signing key, and a row's), `Manifest` (a backup's, and a job's list of inputs) and `ReadAhead` still name two types each. No check holds the line on names, as one does on imports.
- The fault checker still calls a task's everyday commands its chores, which is a field of its recorded histories.

## How we know that behaviour is the same

The simulator hashes which task ran when, so any change in a story shows. We built its source from before 08b4476 and from e7a889f against the same production code.
For 40 seeds of transactions and 10 of jobs, the hashes, the steps and the counts of events were equal.
A bare night at scale 0.02 and seed 7 exported the same input and output, byte for byte, before and after those two commits.
These checks cover the last two commits only. The planted bugs were not run again after them, but only seen to apply.
