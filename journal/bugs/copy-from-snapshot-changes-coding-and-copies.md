# `cp --at` takes coding and more copies from the new folder (open)

**Showed.** An uncoded tree in a coded folder came back coded, and one with 2 copies came back with 3. The manual says that both are kept.

**Cause.** `cp --at` inherits from the destination as `cp` does.

**Tried, and undone.** Each file and folder was given exactly its original's values. That broke F6, by which what is made in a folder takes its number of copies:
`cp --at` over a file with 5 copies, in a folder with 5, left 2. The two promises disagree here, and the one that keeps more copies holds.
Keeping the original's values only for a removed name that comes back in its old place has not been tried.

**Found by.** An independent test of the operator's tools, on 0.5.0.
