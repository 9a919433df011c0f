# A second `close` of a cache's file returned though the first had failed

**Showed.** The upload failed and `close` raised. Another `close` returned, with nothing saved.

**Cause.** fsspec marks its file closed before the upload, and makes no call on us after that.

**Fix.** A cache's file is ours. See [the design, and its cost](../python-caches.md).

**Test.** `test_every_close_raises_after_one_has_failed`.

**Found by.** Running the withdrawn tests again.
