# A snapshot refused colleagues a file that had lost a second link

**Showed.** `faults/outside` with seeds 8205 and 8303 saw users refused files in snapshots, "closed since the snapshot was made", though nothing had
been closed. `get -r --at` of the whole tree then failed too. `e9bd3a6` did not do this.

**Cause.** The fix of [hard-link-reopens-file-in-snapshot](hard-link-reopens-file-in-snapshot.md) judged a file by the names that it was
given while there were snapshots, and [later](removed-link-closes-file-in-snapshot.md) by the last eight of them. Nothing led to any other.
Removals also counted in the order in which upkeep came to them, so a name in a tree that had been removed earlier could decide for a file
whose last real name a `cp` or an `mv` had just replaced.

**Fix.** A file is judged by all the names that it has, which [the rows for counting links](link-count-counts-removed-tree.md) give. If it has
none, it is judged by those that it lost last, and each removal now records its moment. A name that was closed when the snapshot was made,
and still is, closes nothing. The list of eight names is gone. So are the repeated looks at the newest rows: each request is judged by one
pinned snapshot of the present, for which fates have become versioned.

**Test.** `namespace/links.rs`. Its named cases were seen to fail without the fix. One that was added later makes random changes with prompt,
slow and no upkeep, and checks that a snapshot gives the same in all three, and everything if nothing is closed.
`a_tree_can_be_read_while_its_removal_is_being_applied` now gives its reader the present and keeps that pinned, as the namenode does. The
reproduction now exits 0, and two runs of `faults/outside` with seed 8303 read 534 snapshots without breaking F7.

**Cost.** Fates move to a versioned table, in format 6. A file that had several names at the snapshot is now refused if those that remain
have been closed since; it used to be judged by the one that was removed. If a file goes with one tree, in which its names were closed in
more than eight different ways, only eight of those counted, which [has been mended](snapshot-forgets-ninth-way-to-file.md).

**Attempt to break it.** An independent review held what snapshots give under random, overlapping changes against walks of the tree. Outside what is kept of a task's removals it
found nothing wrong. But [removing part of a kept tree gave a closed file away](tidying-kept-tree-changes-snapshot.md), and [a file that never was left a fate](unwritten-file-leaves-fate.md).
Both are fixed.

**Found by.** The independent [check of the promises](../runs/promise-checks.md).
