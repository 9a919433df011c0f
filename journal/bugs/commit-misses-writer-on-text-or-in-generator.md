# A commit missed an open writer on a text file, and h5py's in a generator

**Showed.** A writer that held text back left an empty file. An open `h5py.File` left an unfinished one, if a generator that had the file in a variable called `commit`.

**Cause.** Only binary files were looked at. A running generator's variable was counted twice, which cancelled out the reference that C held.

**Fix.** Text files are looked at too, and such a variable counts once.

**Test.** `test_a_commit_refuses_a_text_file_beneath_a_writer` and `test_a_running_generators_variable_does_not_hide_what_c_holds`, in
`integrations/python/tests/test_lent_files.py`, failed without the fix. Both programs were then refused on Python 3.10 to 3.13.

**Cost.** A text file that is left open also costs the commit a scan of the heap. One that an object with `write` and `close` holds must be closed first.

**Attempt to break it.** An independent review only read it, and ran its tests repeatedly on a loaded machine and on Python 3.10 and 3.13.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
