# A move replaced a file in a folder that another was about to move

**Showed.** `spec.mv(["run", "f"], ["old", "run/f"])` succeeded and lost `run/f`. `mv(["run/f", "run"], ["kept", "old"])` succeeded and made no `kept`.

**Cause.** Moves run in sorted order, and a target was compared with the sources but not with what they hold. A source inside a moved folder was passed over, wherever it was meant to go.

**Fix.** Both are refused before anything moves.

**Test.** `test_a_move_never_lands_in_a_folder_that_another_takes_away` and `test_a_file_is_not_moved_both_with_its_folder_and_apart`, in `integrations/python/tests/test_places.py`, failed without the fix.

**Cost.** Such moves need two calls.

**Attempt to break it.** An independent review only read it, and ran its tests.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
