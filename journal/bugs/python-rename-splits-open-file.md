# A file that was renamed while open was split in two

**Showed.** What was still buffered went to a new file under the old name, and the commit published the real one without its end.

**Cause.** A `+` file wrote by path, and made the file if it was missing. A reader likewise went on in whatever file took its name.

**Fix.** In a transaction, each operation on an open file expects its inode at its path, and raises `Invalid` otherwise. The commit is then refused.
No operation names a file by inode alone, so the file cannot follow its new name.

**Test.** In `integrations/python/tests/test_whole_files.py`: `test_a_file_that_is_renamed_while_open_is_not_split` and
`test_a_reader_never_goes_on_in_another_file`. The tests failed without the fix. The reproduction then exited 0.

**Cost.** In a transaction, opening with `r` or `+` asks for the inode and with it the size, so it conflicts with a change of size. Each read there
makes one more request.

**Attempt to break it.** An independent review reran the reproduction and read the fix. It found nothing.

**Found by.** The independent reviews of `e9bd3a6`.
