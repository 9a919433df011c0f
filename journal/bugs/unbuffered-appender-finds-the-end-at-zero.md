# In a transaction, an unbuffered Python appender finds its file's end at 0

**Showed.** With `txn.open(path, "ab", buffering=0)`, `seek(0, SEEK_END)` gave 0 for a file of 1,900 bytes, and `tell` gave the size. A program that noted the end so, appended, and took that back by `truncate(end)` committed an empty file. With a buffer the same seek raises `UnsupportedOperation`, though the guide says that it reads the size.

**Cause.** `Blind.size` gives `_size`, which counts only this writer's bytes until `find_end` has run. Only `tell`, and the buffered layer's `seekable`, call that.

**Fix.** A program's `seek` finds the end first, in both layers, as its `tell` does. The seek that a buffer makes at each flush does not, so a plain append still reads nothing. A text appender's `seek` in a transaction still raises.

**Test.** `test_a_seek_finds_the_end_in_a_transaction`, in `test_appenders.py`.

**Found by.** An independent test of the clients.
