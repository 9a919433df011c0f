# Opening a file in a Python transaction conflicted with any change of its size

**Showed.** A transaction that opened a file with `r+b`, wrote a range and read nothing lost a conflict if another made the file longer or shorter meanwhile, against T10. So did one that read only a range that nobody changed.
Nothing wrong committed. Seed 18202 broke `apart` 47 times by it. All 47 had a write at an odd offset, which the recorder makes through a file object. Of the package's 809 blind transactions without one, none lost.

**Cause.** An open file keeps its inode, so that it notices if its own transaction replaces it. `open` learnt that from a `stat`, which puts the size in the read set.
It had done so since `501662b1`, and the guide admitted it. The judge has looked at such transactions only since `eb705fdb`.

**Fix.** `open` takes the inode from the empty read that already checked the path, and follows links by looking at the links alone. The recorder and the judge are as they were.
Modes `w+` and `x+` still use `stat`, which reads nothing of a file that they have just emptied.

**Cost.** As many requests as before for a plain path. It was not timed.

**Test.** `test_opening_a_file_does_not_conflict_with_a_change_of_its_size`, which failed before. `test_finding_an_open_files_end_conflicts_with_a_change_of_its_size` shows that a size which is used still counts.

**Found by.** [The fault check](../runs/promise-checks.md), with `--python`.
