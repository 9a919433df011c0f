# A process of another build could join a transaction, and fail after it had changed something

**Showed.** Under the `run` of `4b73d99`, a newer `pactfs mkdir` exited 1, and its folder was committed. The other way round, listings were
decoded with the wrong layout; those that were tried ended in errors. A Python package that was installed earlier than the program would
meet this.

**Cause.** Replies and stats had gained fields, and the version in each frame was still 1.

**Fix.** It is 2, so the owner refuses before it acts. It also sends a frame of its own, from which the participant reports another version.

**Test.** `a_participant_of_another_version_is_told_so_and_changes_nothing` was seen to fail with version 1 let in. The same `mkdir` now
changes nothing.

**Cost.** The version of that protocol changes. The tests that speak it raw name the new one.
The reproductions `task-fills-workers-memory` and `long-snapshot-name-cuts-off-worker` send version 1, and so are now turned away early. Both
also exit 0 when made to send 2.

**Attempt to break it.** An independent review tried the other way round: `mkdir`, `put` and `ls` of 4b73d99 under this program's `run`. Each was told of another version, and nothing changed. It also
reran both reproductions with version 2, and [judged what stands in for them](../reviews/second-fixes-workers.md).

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
