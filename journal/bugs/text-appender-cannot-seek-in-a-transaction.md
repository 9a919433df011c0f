# A text appender could not seek in a transaction

**Showed.** `txn.open(path, "a").seek(0, os.SEEK_END)` raised `UnsupportedOperation`, though the guide says that such a seek reads the size.

**Cause.** Python's text layer asks once, as it is made, whether its file can seek. An appender said no, so as not to read the size.

**Fix.** It says yes, and gives that layer's first `tell` a position without reading the size. Only a later `seek` or `tell` reads it.

**Cost.** None.

**Test.** `test_a_text_appender_seeks_and_tells_in_a_transaction`, which failed before.

**Found by.** An independent test of the fixes to Python.
