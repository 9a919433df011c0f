# The outcome of making a folder passed for that of its file

**Showed.** `to_csv` raised `OutcomeUnknown`, and the transaction that it named had committed, but there was no file. A failed `mv` also left its target's new parents.

**Cause.** The parents were made in a transaction of their own.

**Fix.** `mv` and `copy` make them in the same step. `makedirs(exist_ok=True)` can be repeated, so it raises `Unavailable`, says that the folder may exist, and names no transaction.

**Cost.** None.

**Test.** `test_the_outcome_of_making_a_folder_does_not_pass_for_that_of_its_file` and `test_a_move_that_fails_makes_no_folder`.

**Found by.** An independent test of the clients.
