# A cached file's local name goes when its path is written in a transaction

**Showed.** A closed file's `name` stopped existing once that path was written in `spec.transaction`.

**Cause.** Not looked into.

**Fix.** None has been tried.

**Ended in 0.8.0.** [Caches now only read](../caches-only-read.md), and a wrapper's transaction is refused as it begins.

**Test.** `integrations/python/tests/test_wrappers.py`.

**Found by.** An independent test of the last mends of 0.7.0.
