# A read that was tried again after Ctrl-C skipped bytes

**Showed.** `file.read(20 << 20)` was interrupted. The next `read` returned bytes from further on, with no error.

**Cause.** Python's buffer drops what it had gathered for a read that fails.

**Fix.** After a failed read, a buffered file raises `Invalid` until it is given a position by `seek`.

**Test.** `test_a_read_that_is_tried_again_skips_nothing`, in `integrations/python/tests/test_quiet_failures.py`, failed without the fix. The program above was then refused.

**Cost.** The `seek` is needed even if the buffer happened to be empty.

**Attempt to break it.** An independent review made 600 random reads of four kinds against a model, interrupting some and seeking after each of those. None was wrong or
refused.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
