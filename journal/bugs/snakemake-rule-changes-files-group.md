# A Snakemake rule opened a private file to another group

**Showed.** A rule appended to a file of mode 640. It then had the submitter's usual group, and fewer copies. `touch`, `mv` and `sed -i` did the same.

**Cause.** Every changed file was removed and stored anew.

**Fix.** A changed file is written in place, a renamed one is renamed, and a hard link is made as one. The snapshot now lists an extended attribute that names each file and folder. The overlay and `mv` copy it, so the task knows where each came from. The overlay's inode numbers tell that only while the kernel has the name cached. What must be made anew takes over the old group and copies.

**Cost.** A rule can no longer change a file that its submitter may not write, by having it replaced. A moved folder's own coding is not kept, though its files' is.

**Test.** `test_files_that_a_rule_changes_or_moves_keep_their_owners_groups_copies_and_coding` and `test_an_append_does_not_undo_anothers_chmod`.

**Found by.** An independent test of the clients.

**An independent test of the fix** found that a copy of a hard-linked file stayed a link, `sed -i.bak` still lost the group, a link to another's file failed the job, and a second hard link went stale. A copy now counts as a move only if the file has one name, a refused link becomes a copy, and the snapshot gives each name its own node. `test_copies_and_backups_of_hard_linked_and_private_files_come_out_as_on_a_disk` and the next test show these.

**A second independent test** found that a copy onto an old file still stayed a link. A hard link that lands on an old name now becomes a separate file, even by `mv`: see `test_a_copy_onto_an_old_file_is_no_hard_link`.
