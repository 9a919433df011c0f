# A generator that was closed discarded its file, and nobody was told

**Showed.** A generator wrote what it was sent inside `with open(...)`. Its `close()` returned, and nothing was saved. If it was dropped, `pactfs run` or a transaction committed the rest without that file.
So it went with a `close` in `except StopIteration`, and with `sys.exit(0)` outside `pactfs run`.

**Cause.** The exception for which a file is discarded was trusted to tell the program. Python itself takes these for a normal end.

**Fix.** They may mean that the file is whole or that it is not, so it is still discarded, but `Invalid` is raised in their place and its transaction cannot commit. A generator that is closed
because of another failure leaves that one to be seen. `sys.exit(0)` gets the warning of an unclosed file, since an error in its place could be caught and keep the process alive.

**Test.** Five tests at the start of `integrations/python/tests/test_quiet_failures.py` failed without the fix. Two more check the sound cases.

**Cost.** A program that lets `StopIteration` leave a file's block now gets `Invalid`.

**Attempt to break it.** An independent review found that [it did not hold inside an `except` block](generator-closed-in-except-loses-file.md), which is fixed.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
