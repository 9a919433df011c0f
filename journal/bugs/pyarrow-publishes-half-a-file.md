# A `close` that was only cleaning up replaced a good file with half of one

**Showed.** After an exception, pyarrow's compressed and buffered streams, and `ExitStack`, published what had been written so far.

**Cause.** `close` took itself for deliberate unless an exception was being handled or a `__del__` was running. A C++ destructor and an `ExitStack`
show neither.

**Fix.** It also looks for Arrow's `CloseFromDestructor` in the machine's stack, for an exception that an `__exit__` was given, and at exit for the
one that ended the script. **A part remains open.** Code that fails, and then calls `close` where no exception is in sight, as on another thread,
makes exactly the calls of code that has succeeded: `open`, `write`, `close`. Nothing beneath it can tell the two apart, and refusing both would stop
every library from saving. A transaction around the work is safe, since the exception aborts it.

**Test.** In `python/tests/test_whole_files.py`: `test_a_destructor_of_pyarrows_publishes_nothing`, `test_an_exit_stack_that_fails_publishes_nothing`
and `test_a_close_at_exit_publishes_nothing_after_a_crash`. What remains is `test_a_library_that_hides_its_failure_while_it_closes_publishes_nothing`,
which is expected to fail. The tests failed without the fix. The reproduction then exited 0.

**Cost.** A compressed or buffered stream of pyarrow's that is never closed is now discarded, as a plain one was. With pyarrow loaded, opening and
closing a file for writing each read the stack. That needs glibc's `backtrace`.

**Attempt to break it.** An independent review wrote Parquet, ORC, Feather, IPC and CSV with pyarrow, and no sound `close` was taken for a
destructor's. While nodes failed, every dataset was whole or absent. It agrees that the rest cannot be fixed.
