# A `backup restore` that waited through a restore published zeros

**Showed.** The restore of the metadata undid some of its writes. It gave the file its size, published it, and exited 0.

**Cause.** The writes between two stages leave no trace in the draft's note, which was therefore as it had left it.

**Fix.** Each stage checks the history's generation, [as an import does](import-that-outlasts-a-restore-publishes-half-a-tree.md). So the note never passes writes that were undone.

**Cost.** One request for each stage.

**Test.** `a_copy_that_waits_through_a_restore_publishes_nothing_until_it_is_run_again`, which failed before.

**Found by.** An independent test of the operator's tools.
