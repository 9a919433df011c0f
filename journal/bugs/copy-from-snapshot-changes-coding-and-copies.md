# `cp --at` took coding and more copies from the folder that it came back to

**Showed.** An uncoded tree in a coded folder came back coded, and one with 2 copies came back with 3. The manual says that both are kept.

**Cause.** `cp --at` inherited from the destination as `cp` does.

**Fix.** What comes back under its old name gets its own values, raised only by what its folder has been given since. A file that it replaces is not lowered below its folder's number.
Under a new name it inherits as before. There U7 ("keeps") and F6 ("takes the folder's number") ask for different numbers, so no program can keep both. The one that keeps more copies holds, and the manual now says so.

Both are set on every name, so a draft that another snapshot has left passes on neither.

**Tried, and undone.** Each file and folder was given exactly its original's values. `cp --at` over a file with 5 copies, in a folder with 5, then left 2.

**Cost.** Up to five more lookups for a command.

**Test.** `what_comes_back_under_its_old_name_has_its_old_copies_and_coding`.

**Found by.** An independent test of the operator's tools.
