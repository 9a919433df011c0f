# A text appender cannot seek in a transaction (open)

**Showed.** `txn.open(path, "a").seek(0, os.SEEK_END)` raises `UnsupportedOperation`, though the guide says that such a seek reads the size. Outside a transaction it works.

**Cause.** By reading, Python's text layer asks once, as it is made, whether its file can seek. An appender says no, so as not to read the size.

**Fix.** None has been tried. [That for binary files](unbuffered-appender-finds-the-end-at-zero.md) does not reach it.

**Test.** `test_a_text_appender_seeks_to_the_end_in_a_transaction`, in `test_open_bugs.py`, is expected to fail.

**Found by** an independent test of the fixes to Python.
