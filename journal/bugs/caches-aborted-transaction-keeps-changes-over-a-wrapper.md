# A cache's aborted transaction keeps changes that went through a wrapper (open)

**Showed.** Over another cache or a wrapper, `rm`, `mv`, `put`, `touch` and `write_bytes` in a cache's transaction took effect at once, and outlived its abort. They should raise `Invalid`.

**Cause.** A cache hands out those methods of the filesystem beneath as its own, so the call does not show it. `_is_on` looked for it only one level up.

**Fix.** It now follows every filesystem that a wrapper holds, to any depth. It also looks among the instances that fsspec keeps for reuse, since a cache that is given a ready wrapper may have made no call on us.
Intercepting the calls in our subclass of the cache would be more exact, but would miss `blockcache`, and those unmet caches.

**Still open** for a cache that is given a ready wrapper, is made with `skip_instance_cache=True`, and has made no other call. Only the heap leads to it. [Its first write](cache-over-dirfs-refuses-its-first-write.md) has the same cause.

**Cost.** While such a cache's transaction is open, a change that is made straight on the pactfs object beneath it raises too, as it does with no wrapper between.

**Ended in 0.8.0.** [Caches now only read](../caches-only-read.md), and a wrapper's transaction is refused as it begins.

**Open again** over a wrapper class of the program's own, where a cache is not seen until it reads.

**Test.** `integrations/python/tests/test_wrappers.py`. The case that is open is expected to fail in `test_open_bugs.py`.

**Found by.** An independent test of the last mends of 0.7.0.
