# `pactfs run` and tasks committed without a file that a Python process had lost

**Showed.** A worker of `multiprocessing.Pool` left a file unclosed, or a script left by `os._exit(0)`, and the rest committed.

**Cause.** The loss was reported only by the exit status, from an `atexit` handler. `os._exit` runs none, and a pool ignores its workers' statuses.

**Fix.** A joined process tells the transaction's owner when it opens a file for writing, and again when it has saved the file or raised. The owner
does not commit while one is outstanding. The handler is gone.

**Test.** `integrations/python/tests/test_lost_files.py`. The four cases under `run` that must not commit failed without the fix. The task's case was written
afterwards.

**Cost.** Participants have two new requests, and make both for each file that they open for writing. If a Python process dies with such a file open,
the task or `run` fails even though a shell went on regardless.

**Attempt to break it.** An independent review ran 21 scripts under `pactfs run`. Nothing committed when a file was lost by `exec`, by `sys.exit(0)`
in its block, on a daemon thread, to the collector or in a forked child. Nor did it when the file was one of a hundred, one of two with the same
name, or opened to append, to update or through fsspec. Sound scripts committed, with threads, pandas, caught errors and refused opens. An exception
that ends only its own thread counts as raised, so the rest commits without that file. Tasks were not tried.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
