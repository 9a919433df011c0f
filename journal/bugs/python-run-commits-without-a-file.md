# Under `pactfs run`, a script lost a file and the rest committed

**Showed.** A file that `transact`'s work left open, or whose block was left by `sys.exit(0)`, was discarded, and the script exited with 0.

**Cause.** A joined `transact` did not close files as a commit does, and nothing tied a lost file to the exit status.

**Fix.** It closes them now. A joined process that ends with a file lost in silence says so and exits with 1, from a C `atexit` handler, which runs
after Python's last finalizers. A process that leaves by `os._exit` runs no handler, and so is not covered.

**Test.** In `integrations/python/tests/test_whole_files.py`: `test_run_never_commits_without_a_file_that_was_lost_in_silence`. The tests failed without the fix.
The reproduction then exited 0.

**Cost.** Such a process exits with 1 even if it asked for another failing status. A joined script must close its `+` files too.

**Attempt to break it.** An independent review got past the handler with `os._exit`, a kill and a pool's worker. The transaction's owner now keeps the
account in its place: see [python-lost-file-hidden-from-run](python-lost-file-hidden-from-run.md).

**Found by.** The independent reviews of `e9bd3a6`.
