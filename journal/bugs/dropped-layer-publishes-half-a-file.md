# A dropped subclass of `io`, or text file on a cache, published half a file

**Showed.** Its finalizer closed the file beneath it, which replaced the old one.

**Cause.** Those finalizers are in C, and the layer's own `close` hid from us that its variable was being dropped.

**Fix.** `close` looks past such frames, and heeds the `_finalizing` that `io` sets. The rest belongs to [an open bug](arrows-destructor-within-a-call-saves-half-a-file.md).

**Cost.** None.

**Test.** `test_a_wrapper_that_is_collected_publishes_nothing` and `test_a_cache_of_fsspecs_uploads_no_file_that_was_dropped`.

**Found by.** Running the withdrawn tests again.
