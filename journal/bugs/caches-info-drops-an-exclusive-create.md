# `info` in `simplecache`'s transaction dropped an exclusive create

**Showed.** `info` in `simplecache`'s transaction dropped an exclusive create.

**Cause.** The older draft was discarded with its mode `x`.

**Fix.** The newest draft takes that mode.

**Test.** `test_info_does_not_drop_an_exclusive_create`.

**Found by.** An independent test of the clients.
