# A cached file's local name goes when its path is written in a transaction (open)

**Showed.** A closed file's `name` stopped existing once that path was written in `spec.transaction`.

**Cause.** Not looked into.

**Fix.** None has been tried.

**Test.** An expected failure in `integrations/python/tests/test_open_bugs.py`.

**Found by.** An independent test of the last mends of 0.7.0.
