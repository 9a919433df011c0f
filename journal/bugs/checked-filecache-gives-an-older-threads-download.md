# A checked cache gave an older thread's download

**Showed.** A file was replaced while one thread fetched it. A thread that opened it afterwards got the old bytes, and with older releases of fsspec so did all later reads.

**Cause.** Both downloads were renamed to one name, and the later rename won.

**Fix.** [A copy is named by its version](checked-filecache-gives-a-failed-runs-bytes.md).

**Cost.** As there.

**Test.** `test_a_download_that_ends_after_a_newer_one_does_not_replace_it`, which failed before with fsspec 2024.12.

**Found by.** An independent test of the Python package.
