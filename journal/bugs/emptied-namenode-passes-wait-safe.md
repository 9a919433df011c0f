# A namenode whose folder was emptied while it ran passed `wait-safe` and `fsck`

**Showed.** An operator emptied each in turn, with both checks between, and lost the filesystem at the next restart.

**Cause.** A vote was taken as proof of a disk, but it can go into a file that has no name.

**Fix.** Each second, and whenever `wait-safe` or `fsck` asks, a namenode checks that its folder, store, promise and segments are still where a
restart would look. If not, it leaves the view. It stops only once a sound view serves without it, since its open files may be the last copy.

**Test.** `wait_safe_waits_for_a_namenode_whose_folder_was_emptied_while_it_ran` in `cli/tests/program/last_copy.rs`, which failed without the fix.
The reproduction exits 0.

**Cost.** `wait-safe` makes one more call to each member.

**Attempt to break it.** An independent review swapped and truncated a running namenode's files, and found
[swapped-namenode-files-pass-wait-safe](swapped-namenode-files-pass-wait-safe.md). The fix had also brought
[checkpoint-passes-for-removed-store](checkpoint-passes-for-removed-store.md).

**Found by.** The independent reviews of `e9bd3a6`.
