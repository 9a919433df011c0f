# A file's count of links included its names in a tree that had been removed

**Showed.** In the transaction of an `rm -r`, and for others until upkeep had taken the tree apart. A snapshot that was made meanwhile kept
that count for good: one made straight after the removal of 20,000 files showed 2 links for a file with one name.

**Cause.** `rm -r` removes one name, whatever lies below it. Nothing led from a file to its names, so only a walk of the tree found the
counts to lower.

**Fix.** A file that has been linked or moved has a versioned row for each folder that holds a name of it. The commit merges changes into
those rows, so they cause no conflicts. A removed folder is marked until it is taken apart, and a stat counts the names whose folders still
lead to the root. What is kept of a task's removals is not counted either. The commit's check that a mount removes a file's last link counts
in the same way. Having `snapshot create` wait for upkeep was rejected: it leaves transactions wrong.

**Test.** `namespace/links.rs`. Its first cases were seen to fail without the fix. Two were added later: one for what is kept, and one that
compares every count with the model's under random changes. The recount that tests run after each batch checks the new rows. The reproduction now
exits 0, and `faults/outside` with seed 8303 found every promise kept over 503 s and 163 faults. An earlier run with that seed showed no wrong count
either, but its Python package was replaced by another build's near the end, and then broke B5, T6 and Y1 with messages that it could not decode.

**Cost.** The store's format goes from 5 to 6, with two more tables. A link, a move and the removal of a folder write up to three more rows.
A stat of a file with several names reads a row for each of its folders and two for each folder above those. With more than eight names it
does so only while some tree waits for upkeep, or some task's removals are kept. That is paid from the step's budget, so a long count runs on a thread of its own, and a listing's page ends
early after one. The commit's check gave up after 4,096 rows, which [has been mended](last-link-of-many-is-not-seen.md).

**Attempt to break it.** An independent review raced links, moves and removals that merge in one batch, in 1,500 random histories and on a real cluster through failovers,
and found no wrong count. It found [a panic](count-on-lost-snapshot-panics.md), which is fixed. [More](../reviews/commands-fixes.md#links-and-names).

**Found by.** The independent reviews of `e9bd3a6`.
