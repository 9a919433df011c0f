# Under `pactfs run`, Python ignored the cluster file that it was given

**Showed.** `connect("scratch.toml").remove(...)` removed a folder of the enclosing transaction's cluster, with its owner's rights.

**Cause.** `Client` joined without looking at `cluster`.

**Fix.** It applies `check_joinable`, as the commands do, and so does fsspec's constructor before it looks in its cache.

**Test.** In `integrations/python/tests/test_right_files.py`: `test_under_run_another_file_is_refused`. The tests failed without the fix. The reproduction then
exited 0.

**Cost.** A task that names a file must also say `join=False`.

**Attempt to break it.** An independent review reran the reproduction and read the fix. It found nothing.

**Found by.** The independent reviews of `e9bd3a6`.
