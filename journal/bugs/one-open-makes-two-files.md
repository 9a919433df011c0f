# One `open` with `O_EXCL` made two files

**Showed.** One client kept making a file with `O_EXCL`, and another kept renaming it away. 601 calls made 623 files.

**Cause.** If the file had moved between its making and its opening, the mount began again.

**Fix.** A call whose file has been made succeeds. If that has lost its name by then, writes fail with `ESTALE`.

**Test.** `mount::moved_folders::an_exclusive_create_makes_one_file_and_succeeds_whatever_becomes_of_that`. The reproduction exits 0.

**Cost.** None.

**Attempt to break it.** An independent tester found that [reads failed too](new-file-cannot-be-read.md), which is fixed.

**Found by.** An independent tester of the clients.
