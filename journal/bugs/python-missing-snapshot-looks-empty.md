# A snapshot that did not exist looked like an empty filesystem

**Showed.** `exists` was false and `find` was empty, with no error.

**Cause.** A missing snapshot and a missing file are both `not_found`.

**Fix.** At a snapshot, a missing file is believed only if the root is there. Otherwise the call raises `Invalid`, which no library takes for an
absence.

**Test.** In `integrations/python/tests/test_right_files.py`: `test_a_missing_snapshot_is_not_a_missing_file`. The tests failed without the fix.

**Cost.** One more request for each missing file at a snapshot.

**Attempt to break it.** An independent review only read the fix and ran its test. It found nothing.

**Found by.** The independent reviews of `e9bd3a6`, which left no script for it.
