# `get -r /` left out what failed jobs had kept

**Showed.** A task removed a file, and its job failed. `get -r /`, which is the only backup and the way to a new format, exited 0 without it. The runbook did not say what else does not go across.

**Cause.** Listings of the root hide `.pactfs`, and `get` walks listings.

**Fix.** A copy of the root now has `.pactfs/removed`, with each user's folder that holds anything and that the caller may read. The runbook says what must be done by hand.

**Test.** `a_copy_of_the_root_has_what_is_kept_for_whoever_may_read_it`, in `crates/app/cli/tests/program/jobs/removals.rs`, failed without the fix. The reproduction then exited 0.

**Cost.** One more listing, and one for each user who has such a folder.

**Attempt to break it.** An independent tester copied the root after failed jobs: as the administrator, as another user, at a snapshot, through a link and under `run`, and with a kept file whose path had had 4,080 bytes. The administrator's copies succeeded with `.pactfs/removed`, and the other user's left it out. The submitter's own `get -r /` fails if a kept file has a mode that refuses her, as it did while that file was in place.

**Found by.** An independent tester of the operator's tools.
