# A `stat` shows one commit's mode with another's size (open)

**Showed.** It did so beside about one `pactfs put` in five.

**Cause.** A `stat` is a lookup and then a question. A commit between them gave its mode to the old version's node, as is right for an open file.

**Fix.** A node that nobody has open keeps the attributes of its version. If the mount has the file open, a `stat` by path that overlaps the commit can still mix them, since it looks like an `fstat`.

**Cost.** None.

**Test.** `mount::like_a_disk::a_stat_by_path_shows_one_commit`, which failed before.

**Still open.** It does so beside a program that has the file open. [A script](../../bugs/open/stat-on-a-mount-shows-half-a-commit) shows it.

**Found by.** An independent test of the mount.
