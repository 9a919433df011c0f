# `cp --at` took coding and more copies from the folder that it came back to

**Showed.** An uncoded tree in a coded folder came back coded, and one with 2 copies came back with 3. The manual says that both are kept.

**Cause.** `cp --at` inherited from the destination as `cp` does.

**Fix.** A copy gets its original's values, raised only by what its new folder asks for beyond the original's folder. A file that it replaces is not lowered below its folder's number.
U7 ("keeps") and F6 ("takes the folder's number") can ask for different numbers, and no program can then keep both. U7 holds if the original had chosen fewer than such a folder, and F6 if the folder is the safer one.

Both are set on every name, so a draft that another snapshot has left passes on neither.

**Tried, and undone.** Each file and folder was given exactly its original's values. `cp --at` over a file with 5 copies, in a folder with 5, then left 2.

**Cost.** Up to five more lookups for a command.

**Test.** `what_comes_back_under_its_old_name_has_its_old_copies_and_coding`.

**Found by.** An independent test of the operator's tools.
