# A `close` beneath an open writer saves half a file (open)

**Showed.** A program closes its file while a `GzipFile` or a `ParquetWriter` on it is open. What has reached the file replaces the old one, as on a disk.

**Cause.** That `close` looks like any other.

**Fix.** [A search for such writers](file-published-beneath-open-writer.md) was [withdrawn](../python-without-guesses.md).

**Left to try.** An independent test refuted the claim that only a scan of the heap or a patch can find the writer: the frame that calls `write` has it as `self`. In its prototype a weak reference told open from closed for gzip, bz2, xz, zip and `ParquetWriter`, and passed a copy of a cut gzip file. It misses a writer that has written nothing yet, or that writes through another buffer. It also needs a `write` in Python, and ours goes straight into C so that an interrupt cannot lose text. Not built. The writer's own later `close` does raise.

**Test.** `test_a_close_beneath_an_open_compressor_publishes_nothing`, which is expected to fail.

**Found by.** Running the withdrawn tests again.
