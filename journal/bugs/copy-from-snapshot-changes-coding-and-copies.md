# `cp --at` took its coding and copies from the new folder

**Showed.** An uncoded tree in a coded folder came back coded, and one with 2 copies came back with 3. The manual says that both are kept.

**Cause.** `cp --at` inherited from the destination as `cp` does.

**Fix.** Each file and folder is given its original's values, in the transaction that makes or stamps it.

**Cost.** A copy that is put in a folder with more copies no longer gains them.

**Test.** `a_copy_from_a_snapshot_takes_neither_coding_nor_copies_from_its_folder`. An older test required the inheritance, against the manual. It is now `a_tree_from_a_snapshot_keeps_numbers_of_copies_that_cp_would_raise`.

**Found by.** An independent test of the operator's tools, on 0.5.0.
