# A cache's transaction lists a link to its new file as dangling (open)

**Showed.** `ls` and `du` gave the wrong type or size for a link to a file that the transaction makes.

**Cause.** The listing follows links only to stored files.

**Fix.** None has been tried.

**Test.** An expected failure in `integrations/python/tests/test_open_bugs.py`.

**Found by.** An independent test of the last mends of 0.7.0.
