# A `close` during a collection could still make any thread's `tuple(...)` fail

**Showed.** Two threads built tuples from generators while others closed files through a stream or a cache. On each of Python 3.10 to 3.13, 80 or more failed with `SystemError` in 30 s, and a fifth or more of the commits of a file that
was left open were refused.

**Cause.** The list from `gc.get_objects` holds the iterators that search it. [The first fix](close-breaks-another-threads-tuple.md) stopped at the stream if it found it, and that left a cycle, which kept every object until the next collection.

**Fix.** The search runs to its end, with the collector off.

**Test.** `test_nor_does_a_look_at_a_live_stream`, in `integrations/python/tests/test_collector.py`, failed without the fix. In the same four runs no tuple then failed, and one commit of 463 was refused, on 3.10, for a reason that was not found.

**Cost.** None.

**Attempt to break it.** An independent tester built 311,739 tuples on two threads while two others closed 852 files through a text layer and a cache, on Python 3.11. None failed, but neither did any with the package of 06686bb, so this shows little.

**Found by.** An independent review of the fixes to the Python package.
