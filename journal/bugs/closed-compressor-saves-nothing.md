# Closing a compressor of fsspec's saved nothing

**Showed.** `fsspec.open(url, "wb", compression=...).open()` and its `close`, and a write to a `zip://` URL, returned and saved nothing. In a worker of `multiprocessing` nothing told of it.

**Cause.** Neither layer closes the file beneath it.

**Fix.** Opening is refused when the call stack shows one of them, or the zip filesystem of an fsspec before 2027.1. [A program's own compressor is left](unclosed-file-is-lost-unheard-at-os-exit.md).

**Cost.** `opened.open()` with a compression is refused even if `opened.close()` would have followed.

**Test.** `test_a_file_that_fsspec_would_not_close_is_not_opened`.

**Found by.** An independent test of the clients.
