# A dropped Python file gave only a warning

**Showed.** `json.dump(data, fs.open(path, "w"))` saved nothing. The program went on to remove its source, and exited 0.

**Cause.** Only fsspec's binary files were owed to the process. A file that the program opened itself was thought to need no more than a warning.

**Fix.** Every file that is written outside a transaction is owed. A blank one is excused only if pyarrow or pandas opened it, since `fs.open(path, "w")` alone empties a file on a disk.
That made a loss of a file whose `__exit__` met Ctrl-C before its first line, though the program had been told, as an older reproduction showed. So `__exit__` is in Rust, and discards the file then.
Saving a dropped file, as a disk does, would publish the halves that failed programs drop.

**Cost.** Such a program now fails, with `FileLost` or exit 1.

**Test.** Six more cases of `test_a_program_cannot_go_on_to_remove_the_source_of_a_lost_file` and the test after it, which failed before.

**Found by.** An independent test of the Python package.
