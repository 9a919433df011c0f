# Shedding a snapshot could fill small namenodes to the last byte

**Showed.** A scheduled snapshot kept a removed tree of 4 KiB links, and a user filled namenodes of 48 MiB. The snapshot was shed, and within about a second free room fell from 14.7 MiB to none, so the store could not be flushed.
Removals still committed, but writes were refused. Release 0.6.0 has it too.

**Cause.** A removed link's tombstone held a copy of its inode, target and all. Deleting the snapshot removes the tombstones, and a later snapshot keeps their old versions: in the history table and in the index, on pages of 8 KiB.
That is 16 KiB for a row that was charged 4 KiB. A build that logged each flush showed it: for 1,033 tombstones, the flush after the deletion wrote 4.1 MB to each of those tables, and the file grew by 16.4 MiB.
It took no shedding and no full disk. The first guess, pruning, was wrong: forgetting 4 MB of versions of 100 to 9,000 bytes grew a store by 36 KiB at most.

**Fix.** A tombstone leaves out the target, since only rights are read from it. Forgetting tombstones counts each KiB as a row, and so does taking a link apart, as for notes. No layout changes.
In the script, 17.4 MiB of 48 stay free, and 46.4 MiB of 128.
A tombstone also holds each closed folder above its name, which can come to 4 KiB. Taking apart 2,500 such names filled a disk of 48 MiB, so those count by the KiB too.

**What is left.** [Tombstones that 0.6.0 has stored](old-tombstones-fill-the-namenodes.md) are still large. Whether a removal by name is charged enough for its tombstone has not been tried.

**Cost.** A tree of long links is taken apart in up to 2.5 times as many rounds.

**Test.** `a_tombstone_holds_no_copy_of_a_links_target`, `taking_a_tree_apart_counts_each_kib_of_a_links_target_as_a_row`, `taking_a_tree_apart_counts_each_kib_of_the_tombstones_that_it_leaves_as_a_row` and `forgetting_tombstones_counts_each_kib_of_them_as_a_row`.

**Found by.** An independent test of the fixes to the namenodes.
