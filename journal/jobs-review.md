# Reviewing the jobs, and the fault tests that were changed

`crates/jobs/jobs` was read by someone who wrote none of it, with two questions. Can a task commit twice, or a published answer
mix two runs of a map? And can a job fail, or never end, because of a fault that is not its own?

## What was found

No way to a wrong answer: the three rules in `shuffle/mod.rs` held against every order of saving, falling back, publishing
and taking over that we could think of. That is reasoning, and the simulator does not run jobs.

The second question found five bugs, and a sixth was known. Each has a test, which was seen to fail before `0c9ccf8`.

| bug | cause | mended by |
|---|---|---|
| Pausing a worker failed a job that had a `timeout` | The timer ran on, and a timeout is the task's own failure | counting only time for which the worker is awake |
| An outage of datanodes counted against a task that read a named snapshot | That read has a transaction of its own, so the task's stayed open, and its exit status was believed | the error ends the task's transaction too |
| A job that had fallen back could fail at its next lost worker | A win forgave only failures with lower attempt numbers, and duplicates have higher ones | it forgives all |
| A job could never be retired, and so kept its pin and its files for good | 1,100 attempts with long stderr made the unsaved timeline larger than a commit | saving 400 lines at a time |
| The reduces of a huge job could never be handed out | Each order names every map's run, and 64 orders for 400,000 maps are larger than a frame | an answer stops growing at 100,000 runs |
| Killing a warden left its command's processes alive | They went to `init` | the worker is a subreaper too, and kills its children that are not wardens |

The suite then found a seventh, which the reading had missed. A worker that claimed to hold the run of map 2 billion made the
scheduler grow its table of tasks that far, under the board's lock. The fuzzer had to guess a running job's id, so it had
passed until then. A task that its job lacks is now ignored wherever a worker can name one.

The parent-death signal would also cover a worker and warden killed together. It reaches no grandchild, and needs a fork in
place of `posix_spawn`, so we did not take it.

Still open then, all by reading. The first has since been [mended](jobs-exactly-once.md#timeouts-and-history):

- Time spent waiting for the filesystem, or for a paused holder's run, does count towards `timeout`. Leaving it out would let
  a task that calls `pactfs` in a loop run for ever.
- Interruptions and conflicts are never counted. A job whose workers all have full disks, or whose task kills its own warden
  each time, is tried until it is cancelled. `pactfs job logs` says why.
- A task's processes that are killed from outside, as by a machine that is shutting down, count as its own failure if the
  worker lives to see it.

## Changed fault tests

A fault test may be replaced only by one as strict, and someone other than the author of the change checks that. For the
first three rows we also planted the bug that each test is for, and it failed at the assertion meant for that.

| change | verdict |
|---|---|
| `0288e7f`: the attempt that wakes after its job has ended became two tests | Stricter. One has the old order of events and the same final check; the other wakes the loser while the job still runs. Planted: a loser commits without its record |
| `f6a3cf8`: the deposed scheduler's test looks in `named`, not `active`, and no longer releases that scheduler | Stricter. `named` keeps ended jobs too, and the job must now finish while the deposed one is still held. Planted: the lease is not read |
| `008064f`: the reduce from before a job fell back waits for the last reduce before it pauses the worker | As strict. The first version hung by its own race and was never committed, so only the journal's account could be compared. The wait removes no fault and no assertion. Planted: the folder of records is not renamed |
| `008064f`: the other tests of jobs | Stricter: workers' shelves must end empty too. But the maps in `crashes.rs` use their transactions, so killing each party at each step exercises only runs that are saved; see below |
| `5af1a9d`: the waypoint before a submission's commit holds repeats too | As strict; the test is unchanged. A submitter that is kept waiting sends again, and that copy rightly made the job while the test believed it held. Now both race when they are released |
| `309824f`: power cuts, flipped bits, rot and lost copies at the datanode and client | Stricter. Each old case remains or moved with the layout, and most run again on compressed data. Sizes grew with the chunk, so as to span as many |
| `309824f`: the simulator's data partly compresses | As strict. Lengths and draws are the same, and both kinds of chunk occur |
| `309824f`: a part of 9 bytes for a block of 10 is no longer expected to be refused | **Weaker at the datanode, by design**: a short chunk now means a compressed one, which datanodes do not open. A body that disagrees with its table is still refused, and a new test shows that a reader gets `corrupt`, never bytes. So a lying writer can commit a block that nobody can read, in a file that it could as well have filled with nonsense. Restored since, in `c5dbb39` ([fault-check.md](fault-check.md)) |

That left a hole: no test killed each party at each step of a job whose runs are shelved, though that is the usual case.
`crashes.rs` now runs every step with both kinds of job.
