# A file's last link was taken for one of several, if thousands had gone with a tree

**Showed.** In an independent review's test, of the step with which a mount removes an open file. A mount that gets this answer does not keep the
file for the program that has it open.

**Cause.** The commit counted the file's names, and gave up after 4,096 rows, since every other commit waits for that.

**Fix.** The step counts them on its snapshot, which may take as long as it needs. A file now records when it was last given a further name. If the commit gives up, it
relies on the step's count, unless the file has been linked since.

**Test.** `nor_do_more_such_names_than_a_commit_has_time_to_count`, which was seen to fail without the fix. It was not tried through a mount.

**Cost.** One more number in an inode's row of activity, within format 6. The commit now gives up after 512 rows, so a user can hold it up less.

**Attempt to break it.** [A second independent review](../reviews/late-fixes.md) found by reading that no file can be freed by it, since that goes by the count of entries. But
[a name that came back with its tree was missed](revived-name-is-not-seen-as-link.md).

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
