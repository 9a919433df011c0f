# A second `close` of a cache's file returns though the first failed (open)

**Showed.** The upload fails and `close` raises. Another `close` returns, with nothing saved.

**Cause.** fsspec marks its file closed before the upload, and makes no call on us after that.

**Fix.** None has been tried since [the patches of fsspec went](../python-without-guesses.md).

**Test.** `test_a_caches_file_is_saved_if_a_second_close_returns`, which is expected to fail.

**Found by.** Running the withdrawn tests again.
