# A stream that was collected could make another thread's `tuple(...)` fail

**Showed.** One thread built tuples from a generator, while another ran the check of whether a stream is being collected. The first failed with `SystemError: bad argument to internal function`.

**Cause.** The check kept the list from `gc.get_objects` while Python code ran, and so while other threads did. That list holds half-made tuples, which Python cannot resize while anything else refers to them.

**Fix.** The list is made, searched and dropped within one step of the interpreter.

**Test.** `test_a_look_at_a_collected_stream_spoils_no_other_threads_tuple`, in `integrations/python/tests/test_collector.py`. Its program failed without the fix, and ends well with it, on 3.10 to 3.13.

**Cost.** None. The calls of `gc.get_referrers` were left: they can hold only a half-made tuple that contains the file, its stream or a holder's `__dict__`.

**Attempt to break it.** An independent review built tuples on two threads while others closed streams and collected. It [still failed](look-at-live-stream-breaks-tuples.md) if the stream was alive, which is fixed.

**Found by.** An independent attempt to break [an earlier fix](commit-freezes-python.md).
