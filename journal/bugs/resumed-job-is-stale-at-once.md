# A resumed job can be called stale as soon as it has published

**Showed.** `setup` changes a file's mode, and the user mends that file and resumes. Or the user swaps a folder that finished tasks read in, and accepts each difference. The job publishes, and is stale.

**Cause.** Resuming compares by path, and only what tasks looked at. The fold compares by inode, and also counts what they only passed.

**Was the output wrong?** No. We resumed 473 random jobs on real processes after others' changes, a third of them after a folder was rebuilt, and compared each with a clean run.
All 271 that needed no `--accept` printed the same, the 46 stale ones too. In all 202 others the resumed task printed the same, and 68 of them were stale.

**Fix.** Two rules, and no new stored type.

- A file's versions count from when the job first reads or writes its bytes, so one that it met in a `chmod` does not.
- Resuming records which names have other folders, and the fold [carries its knowledge over](../../crates/jobs/job-api/src/reads/swaps.rs), all at once. Each name and listing is still expected at its path.

The first version spared only folders in which the job had given or taken a name. One of 8,000 random jobs showed that wrong: it had rewritten `d/b`, others swapped `d`, and a task listed it without `b`.
Now no folder is carried over if the job has written anywhere below it. That job is rightly stale, and so is one whose file others replaced after a `chmod`, though there a finer rule could tell.

Letting the fold take any new folder for the old one was not tried. Rows come in no order, so it would mix up two folders that had changed places.

Afterwards 635 such jobs were resumed while nodes were killed, and compared in the same way. None was wrong, and none of the 378 without `--accept` was stale. Two of the 257 others were, and their output did differ from a clean run's.
In one, others had moved a folder that tasks had read over another, and carrying that over would discard what is known of one of them. In the other, a file that a finished task had read was moved and changed,
and a resumed task saw it. Both are stale by the rule, and are stated as a [limit](../../docs/concepts/limits.md#jobs).

**Test.** `a_resumed_job_is_up_to_date_until_something_changes_that_resuming_did_not_allow`, and three in `job-api/src/reads/tests.rs`, one of them random.

**Found by.** An independent review; see [jobs](../reviews/jobs.md).
