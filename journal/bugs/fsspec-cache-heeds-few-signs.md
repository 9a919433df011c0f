# fsspec's caches still uploaded half a file, or none, in silence

**Showed.** Through `simplecache` or `filecache`, a dropped `ParquetWriter`, a dropped stream of Arrow's, a `__del__` and a `weakref.finalize` each replaced a good file with half of one. So did the cache's own
transaction if a file was not closed, and `open_files` for a moment. A `close` that was tried again returned with nothing saved, and so did any of a file that was opened with `compression=`.
After a refusal, the cache's readers got the half.

**Cause.** [Only the upload](fsspec-cache-uploads-half-a-file.md) looked for signs, and for few of them, since it could not know when the file had been opened.

**Fix.** A cached file that is bound for pactfs now heeds exceptions and finalizers itself, as our own files do, and removes its local copy when it is discarded. None is uploaded before it has been closed, and a compressor
is closed together with it. The checks in `put_file` are gone.

**Test.** Those of caches in `integrations/python/tests/test_layers.py`. They failed without the fix, but for those that guard sound programs.

**Cost.** Four more methods of fsspec's are wrapped. A cache's transaction refuses a file that is still open. In return, a whole file may be written through a cache inside an `except` block.
A missing footer is still not seen through a cache; that is part of [an open bug](pyarrow-publishes-half-a-file.md).

**Attempt to break it.** An independent tester wrote through both caches in some 20 ways, and compressors, `open_files`, the caches' transactions and exceptions that left a block all held. But a binary file that is simply dropped is not discarded, so a retry or a later append published its bytes, and in text mode the retry's `close` raised `FileNotFoundError` ([cache-splices-dropped-file](cache-splices-dropped-file.md)). A `close` after a failed local write also published what had been written.

**Found by.** An independent review of the fixes to the Python package.
