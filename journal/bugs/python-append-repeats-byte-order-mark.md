# Appending text put a byte order mark in the middle of a file, or none at its start

**Showed.** With `utf-8-sig` each append added a mark, and with `utf-16` a new file had none.

**Cause.** An appender said that it was at 0 and could not seek, so the text layer could not tell whether the file was new.

**Fix.** It asks for the file's size. In a transaction that would make appenders conflict, so there it asks only for an encoding with a mark, which it
reads off the text layer, ours or a library's.

**Test.** In `integrations/python/tests/test_whole_files.py`: `test_appending_writes_one_byte_order_mark` and
`test_pandas_appends_one_byte_order_mark_in_a_transaction`. The tests failed without the fix. The reproduction then exited 0.

**Cost.** One more request for each `open` to append. In a transaction, such encodings conflict with other appenders, and a library's text layer costs
a scan of Python's heap.

**Attempt to break it.** An independent review reran the reproduction and read the fix. It found nothing.

**Found by.** The independent reviews of `e9bd3a6`.
