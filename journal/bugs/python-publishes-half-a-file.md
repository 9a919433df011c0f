# A Python program's clean-up published half a file

**Showed.** After an exception, half a file replaced a good one if its `close` came from a destructor of Arrow's, `weakref.finalize`, another thread, or an `ExitStack` whose clean-up had failed.

**Cause.** `close` saved the file unless its own thread was handling an exception or running a `__del__`.

**Fix.** It also discards the file if a calling `__exit__` was given an exception, if a weak reference's callback is calling, if the caller is at an instruction that only drops references, or if a function that opened the file is handling a newer exception on another thread. [One case is left](arrows-destructor-within-a-call-saves-half-a-file.md).

**Cost.** A whole file that is left for such a destructor or callback to close is now lost, and reported like any dropped file.

**Test.** `test_nor_does_one_that_runs_as_a_failure_is_forgotten`, `test_a_close_by_weakref_saves_a_file_only_if_the_program_calls_it`, `test_a_close_heeds_the_failure_of_its_own_thread_and_of_the_opener` and `test_a_failure_in_the_clean_up_of_a_stack_reaches_the_files_that_it_entered`.

**Found by.** An independent test of the clients.
