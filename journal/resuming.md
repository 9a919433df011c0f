# Keeping a failed job's work, and chains of jobs

**The problem.** One bad sample threw away the work on all the others, and a pipeline needed somebody to submit each job when the one before had ended.
The options below were weighed on paper; only the chosen ones were built.

**Keeping old attempts out.** No attempt from before the failure may commit after it. We could have added a generation number to the job, for attempts to
read and for workers and the scheduler to compare. Instead, failing renames the job's folder away, and resuming renames it to a new job id. Every commit
passes through that folder, so the rule that already stops late attempts stops these. To workers a resumed job is a new job, and to the scheduler it is
an inherited one, so resuming shares its code with every takeover. Users know the job by its first id.

**Knowing what has changed.** Keeping the job's pin for 7 days would keep everybody's deleted data that long. A job with `keep_going` stores a manifest
before its first task instead: each input file's path, inode and number of tasks, and the position of the pin.
[job-names](job-names.md) says how that shows a change. Only files count, not listings, or mending one sample would block resuming for every task that had
globbed its folder. That gave wrong answers, and [listings now count](bugs/resume-mixes-old-and-new.md).

The first design checked for changes, and then resumed. That leaves a gap between the check and the new pin, so a second check was needed anyway. Now there is
only the second: the job is resumed, checked at its new pin before any task runs, and fails again with the path if the check fails. Its work stays kept.
The price is that the refusal replaces the job's earlier error, which then shows only in its logs.

**Reduces.** Maps' output usually stays on workers, who free it when the job ends. Resuming would have recomputed every map, and might have fallen back.
A job with `keep_going` therefore saves its runs in the filesystem from the start. What that costs on a large shuffle has not been measured.

**Chains.** A job waits for ids that existed before it, so there is no cycle. Each published predecessor is struck from its record, and the last such commit
pins its input. Dependents are not resumed in the same transaction as their predecessor, which would have no bound on its size. The resumed job's
preparation, which every successor repeats, resumes each job of that user that failed only by waiting and is no longer hindered. A lock in the scheduler
orders that against a dependent that is just failing. One process's lock is enough, since only the holder of the lease commits.

**Tests.** The scheduler is killed at nine steps of failing and resuming, and a paused worker wakes with an old attempt while the resumed one runs.

**Known gaps.** A split file counts as one, so it cannot be mended once any of its splits has finished. A spec or a shipped script cannot be changed on
resuming. A takeover may forget the last half second of failures, and so give a failed task one more attempt.
