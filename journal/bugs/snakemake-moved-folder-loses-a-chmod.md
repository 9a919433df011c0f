# A Snakemake rule's `chmod` in a moved folder was lost

**Showed.** After `mv d e; chmod 600 e/x`, a hard link kept its mode. One that was parted by `cp -a` and `mv` stayed linked.

**Cause.** Names with equal bytes were joined, with the first one's mode.

**Fix.** The joining is undone.

**Test.** `test_a_hard_link_in_a_moved_folder_can_be_made_private`.

**Found by.** An independent test of [the fix that caused it](snakemake-moved-folder-splits-hard-links.md). No release had it.
