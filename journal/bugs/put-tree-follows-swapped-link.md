# `put -r` followed a link that was swapped into the tree, and published a private file

**Showed.** The owner of a tree replaced a file by a link while root stored it. Root's private file was stored with the old file's mode,
644.

**Cause.** `put` looked at the tree first, and opened each file by its path much later.

**Fix.** Everything is listed and opened from the top folder's descriptor, a name at a time, following no link. A file's mode and time are
those of what was opened. If a link has come in the way, `put` fails and stores nothing.

**Test.** `put_follows_no_link_that_comes_into_a_tree_after_it_has_looked` swaps a file, and then a folder. It was seen to fail without the
fix. The reproduction now exits 0.
A first form of the test took any connection to a stopped namenode's port as the sign that `put` had looked, and failed once with no
error from `put`. It now waits until `put` opens a subfolder.

**Cost.** One `openat` for each name on a file's path below the top.

**Attempt to break it.** An independent review reran the reproduction and read the fix. With `O_NOFOLLOW` taken out, the test's present form
stored the secret and failed.

**Found by.** The independent reviews of `e9bd3a6`.
