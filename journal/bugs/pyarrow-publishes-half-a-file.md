# A `close` that was only cleaning up replaced a good file with half of one

**Showed.** After an exception, pyarrow's compressed and buffered streams, and `ExitStack`, published what had been written so far.

**Cause.** `close` took itself for deliberate unless an exception was being handled or a `__del__` was running. A C++ destructor and an `ExitStack`
show neither.

**Fix.** It also looks for Arrow's `CloseFromDestructor` in the machine's stack, for an exception that an `__exit__` was given, and at exit for the
one that ended the script. A `close` on another thread also looks at the thread or the waiting coroutine that opened the file, and is refused if one
of the calls that led to `open` is handling a new exception.

**A part remains open, and has no fix.** Code may catch its failure, leave the `except` block, and then call `close`. `write_until_an_error`, in the
tests, does that for two callers: for one the error is the end of the input, and for the other a bad row. A trace of both showed the same lines, calls
and exception, in the same order, until `close` had returned. So even watching every exception could not tell them apart, and to refuse both would stop
every program that deals with an error while it has a file open. That was tried, with `sys.monitoring` on Python 3.12, and it did refuse the sound caller too. It is the same if another thread's `close` runs only after the block has ended, or if
the program drops a library's writer without closing it and then closes the file or commits.
A `with` block or a transaction that the exception leaves is safe.

Nor can an unclosed writer be judged in general. One that keeps its bytes and is dropped has made no call on the file, and is gone, so the file sees what it
would see had there been none. One that is still there looks like any object that holds the file and has passed on all that it was given, as a logger, a flushed
`TextIOWrapper` or a flushed stream of Arrow's has; and programs rightly close files beneath those. Only a writer whose kind is known to owe an end can be
refused, and [those of the standard library and of Arrow's file formats are](file-published-beneath-open-writer.md). That list could be lengthened, but never completed.

**Test.** In `integrations/python/tests/test_whole_files.py`: `test_a_destructor_of_pyarrows_publishes_nothing`, `test_an_exit_stack_that_fails_publishes_nothing`
and `test_a_close_at_exit_publishes_nothing_after_a_crash`, and the two `test_a_close_on_another_thread_heeds_…`. They failed without the fix. The
reproduction then exited 0. What remains is `test_a_close_after_a_failure_that_was_swallowed_publishes_nothing`, which is expected to fail. The test
before it is the sound caller's. `test_a_file_whose_writer_was_dropped_unclosed_is_not_published`, in `test_lent_files.py`, is expected to fail too,
and so is `test_a_file_is_not_published_beneath_a_layer_whose_parquet_writer_is_open`: [a layer hides the format's mark](footer-behind-zlib-is-missed.md).

**Cost.** A compressed or buffered stream of pyarrow's that is never closed is now discarded, as a plain one was. With pyarrow loaded, opening and
closing a file for writing each read the stack. That needs glibc's `backtrace`. A whole file that is handed to another thread to close is refused too, if its
opener has meanwhile begun to handle some other exception, just as it would be on the opener's own thread.

**Attempt to break it.** An independent review wrote Parquet, ORC, Feather, IPC and CSV with pyarrow, and no sound `close` was taken for a
destructor's. While nodes failed, every dataset was whole or absent. A second one only read the part for other threads, and ran its tests on Python 3.10 to 3.13.
It agrees that the swallowed failure has no fix, nor has a dropped writer in general.
A third told [a dropped IPC writer](ipc-file-published-without-footer.md) by its format, and fixed that case. A fourth found more that could be told, and fixed it:
[open writers of known kinds](file-published-beneath-open-writer.md), [collected wrappers](collected-wrapper-publishes-half-a-file.md) and [fsspec's caches](fsspec-cache-uploads-half-a-file.md).

**Found by.** The independent reviews of `e9bd3a6`.
