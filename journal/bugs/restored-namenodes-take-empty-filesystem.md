# Namenodes that were given their real folders back overwrote them with an empty filesystem

**Showed.** The namenodes started once on empty folders, and made a new filesystem. Each real folder that was put back then took a checkpoint of that
one.

**Cause.** Namenodes never compared filesystems. Of two histories the later epoch won, whatever the other had decided.

**Fix.** Every mark in a log carries its *origin*, the epoch in which the first batch was born. So it is in each record, heartbeat, reply to SEAL and
checkpoint, with no file of its own to lose. A namenode ignores one of another origin, and `status` names both. An empty one copies neither, unless
one of them is served. Within one filesystem, a namenode that has decided batches which a view lacks now stays out and keeps them. Empty namenodes
make no filesystem while an arbiter remembers a view. The runbook now says to put all folders back at once.
If the arbiters have restarted too, a new filesystem was still made, [until later](empty-restart-makes-new-filesystem.md). No datanode serves it, and `status` now says why
(`status_says_when_the_datanodes_have_known_another_filesystem`).

**Test.** `a_namenode_never_takes_another_filesystem_for_its_own`, `namenodes_on_empty_folders_make_no_filesystem_while_an_arbiter_remembers_one` and
`a_namenode_keeps_commits_that_a_view_of_older_backups_lacks` in `cli/tests/program/last_copy.rs`. All failed without the fix, waiting for a refusal
that never came. The reproduction exits 0.

**Cost.** The log's format is 3, and the messages between namenodes changed. After more losses than are promised, writes wait for an operator where
they went on without the lost commits. One case is not caught: a view of old backups that has run past the newer folder, and trimmed its log beyond
it, still replaces that folder.

**Attempt to break it.** An independent review followed the runbooks for two emptied disks, and for two damaged ones beside an old backup. Both
worked, as did six first starts that were each killed five times. The case that was not caught, and has since been fixed, is
[older-backups-overtake-newer-namenode](older-backups-overtake-newer-namenode.md).

**Found by.** The independent reviews of `e9bd3a6`.
