# A second restore kept a broken snapshot, and did not name it

**Showed.** A snapshot showed a file's old bytes, which patches hid when a backup of the metadata was made. The backup was restored, the snapshot deleted, and the backup restored again.
The snapshot was back without its blocks. `admin restore` named none, and `wait-safe` waited for ever.

**Cause.** The first restore folded the patches before it had made the backup's snapshot again, so the hidden block was freed. The search for losses then found that block in use, but shown by no file.

**Fix.** Two things. Nothing is folded during an unfinished restore, which keeps this snapshot whole. But the block also goes if the backup has been deleted too, so the search now looks at each patched file as each snapshot shows it.

**Cost.** One step for each patched file, and only if a block that is in use is lost.

**Test.** `a_restore_names_a_snapshot_whose_lost_block_is_hidden_by_patches`, which failed before.

**Found by.** An independent test of the operator's tools.
