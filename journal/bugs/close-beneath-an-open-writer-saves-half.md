# A `close` beneath an open writer saves half a file (open)

**Showed.** A program closes its file while a `GzipFile` or a `ParquetWriter` on it is open. What has reached the file replaces the old one, as on a disk.

**Cause.** That `close` looks like any other.

**Fix.** [A search for such writers](file-published-beneath-open-writer.md) was [withdrawn](../python-without-guesses.md).

**Test.** `test_a_close_beneath_an_open_compressor_publishes_nothing`, which is expected to fail.

**Found by.** Running the withdrawn tests again.
