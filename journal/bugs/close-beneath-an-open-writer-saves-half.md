# A `close` beneath an open writer saves half a file (open)

**Showed.** A program closes its file while a `GzipFile` or a `ParquetWriter` on it is open. What has reached the file replaces the old one, as on a disk.

**Cause.** That `close` looks like any other.

**Fix.** [A search for such writers](file-published-beneath-open-writer.md) was [withdrawn](../python-without-guesses.md).

**Why no rule can decide it.** One program closes its file beneath an open `GzipFile`. Another copies a gzip file that is cut short, in the same pieces. Up to the `close` they make the same calls with the same bytes, and the second must be saved before its `close` returns. They differ only in an object that refers to the file, which takes a scan of the heap or a patch of each writer to find. The writer's own later `close` does raise.

**Test.** `test_a_close_beneath_an_open_compressor_publishes_nothing`, which is expected to fail.

**Found by.** Running the withdrawn tests again.
