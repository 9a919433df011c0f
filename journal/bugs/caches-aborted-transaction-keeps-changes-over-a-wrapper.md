# A cache's aborted transaction keeps changes that went through a wrapper (open)

**Showed.** Over another cache or a wrapper, `rm`, `mv`, `put`, `touch` and `write_bytes` in a cache's transaction took effect at once, and outlived its abort. They should raise `Invalid`.

**Cause.** `_is_on` looks only one level down.

**Fix.** None has been tried.

**Test.** An expected failure in `integrations/python/tests/test_open_bugs.py`.

**Found by.** An independent test of the last mends of 0.7.0.
