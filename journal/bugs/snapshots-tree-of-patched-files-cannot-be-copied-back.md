# A snapshot's tree of patched files could not be copied back

**Showed.** `cp --at -r` of 200 small files with 400 patches each always failed as too large.

**Cause.** Batches were sized by files and bytes, but a clone costs a row for each extent.

**Fix.** A batch that is too large is halved.

**Cost.** A few refused transactions for each such batch.

**Test.** `a_tree_of_much_patched_files_comes_back_from_a_snapshot`, which failed before.

**Found by.** An independent test of the operator's tools.
