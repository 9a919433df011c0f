# One `open` with `O_EXCL` made two files

**Showed.** One client kept making a file with `O_EXCL`, and another kept renaming it away. 601 calls made 623 files.

**Cause.** If the file had moved between its making and its opening, the mount began again.

**Fix.** A call whose file has been made succeeds. If that has lost its name by then, writes fail with `ESTALE`.

**Test.** `mount::moved_folders::an_exclusive_create_makes_one_file_and_succeeds_whatever_becomes_of_that`. The reproduction exits 0.

**Cost.** None.

**Attempt to break it.** An independent tester reran the reproduction: 1,015 calls made 1,015 files. It found that the fix also changes `O_CREAT` without `O_EXCL`: if another mount removes the new file at once, the first `read` now fails with `ESTALE`, 8 times in about 11,600, and never before the fix ([new-file-cannot-be-read](new-file-cannot-be-read.md)).

**Found by.** An independent tester of the clients.
