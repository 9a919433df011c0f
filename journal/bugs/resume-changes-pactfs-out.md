# `$PACTFS_OUT` was another path after `job resume`

**Showed.** Maps stored files in `$PACTFS_OUT` and printed their paths for the reduce. After a resumption the finished maps' paths led nowhere. A reduce without `set -e` published a result that lacked their samples.

**Cause.** That path held the job's id, and a resumed job gets a new one so that old attempts cannot commit.

**Fix.** Tasks of a job with `keep_going` reach the folder through a link that is named after its first id. The scheduler makes it before any task runs, and removes it as the job ends. Attempts still commit by the present id.
A link among the running jobs is followed as if its target had been named, since only schedulers can make one there. At first the link was made in the submitter's name, and `for_their_manifests` then failed: full namenodes refused it.

**Test.** `the_paths_that_finished_tasks_handed_on_still_lead_into_the_output` failed without the fix. The reproduction now exits 0.

**Cost.** One more commit for each start of such a job, and one more name in `/.pactfs/jobs/active`. No record's format changes. The path that `realpath` gives on a mount still changes.

**Attempt to break it.** An independent tester ran 25 uses of `$PACTFS_OUT` by commands, a mount and Python (the package of 06686bb), as administrator and as a user, with and without `keep_going`, and also three resumptions in a row with schedulers killed, and cancellations with no scheduler; the paths that were handed on held, and no link was left behind. One use differed: a task that mixes a resolved path with `$PACTFS_OUT` now fails, or publishes a dangling link ([keep-going-output-is-not-its-real-path](keep-going-output-is-not-its-real-path.md), new with this fix). A mount under task accounts could not be tried, since they may not open /dev/fuse here.

**Found by.** An independent tester of jobs.
