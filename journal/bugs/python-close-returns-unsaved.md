# A `close` that had failed succeeded when it was tried again

**Showed.** After `Unavailable`, a retry loop reported success, and the file did not exist.

**Cause.** Python's layers do nothing when a closed file is closed, and ours forgot the failure.

**Fix.** A file remembers whether it was saved, and every `close` of one that was not raises. After a failed `close` it does not say that it is
closed, so that a library's text layer asks again too.

**Test.** In `integrations/python/tests/test_whole_files.py`: `test_a_close_that_failed_fails_again`. The tests failed without the fix. The reproduction then
exited 0.

**Cost.** Closing a file after its transaction has aborted now raises.

**Attempt to break it.** An independent review wrote compressed CSV files with pandas while nodes failed. The 252 calls that returned had saved their
files, and the 9 that raised had left none.

**Found by.** The independent reviews of `e9bd3a6`.
