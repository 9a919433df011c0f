# A restore did not name a snapshot whose lost block patches hide

**Showed.** A snapshot shows a file's old bytes, whose block is then lost with the namenodes. Patches had overwritten all of that block when the backup was made, so the present file is whole. `admin restore` names no file and no snapshot, though the snapshot cannot be read. It takes a restore of the metadata after a disaster that has also taken every copy of one block.

**Cause.** `LossFinder::advance` in crates/meta/block-manager/src/losses.rs looks at superseded rows, and at the files that show a lost block now. An extent that patches hide is neither.

**Fix.** [The search now looks at each patched file as each snapshot shows it](restore-does-not-name-a-broken-snapshot.md).

**Test.** `a_restore_names_a_snapshot_whose_lost_block_is_hidden_by_patches`. The script that showed it passes now.

**Found by.** An independent test of the operator's tools.
