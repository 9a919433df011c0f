# A `close` beneath an open writer saves half a file (open)

**Showed.** A program closes its file while a `GzipFile` or a `ParquetWriter` on it is open. What has reached the file replaces the old one, as on a disk.

**Cause.** That `close` looks like any other. [A search of the heap for such writers](file-published-beneath-open-writer.md) was [withdrawn](../python-without-guesses.md).

**Fix.** An independent test refuted the claim that only a scan or a patch can find the writer: the frame that asks for `write` has it as `self`.
So `write` is now a descriptor that notes a `GzipFile`, `BZ2File`, `LZMAFile`, `ZipFile` or `ParquetWriter` by a weak reference. If that still says that it is open, `close` discards the file and raises `Invalid`.
The descriptor is in Rust, and gives the buffer's own `write`, since a text layer loses what it holds if Ctrl-C is raised in a `write` in Python. To look only at the first write would miss a second gzip member.

**Still open** for other kinds of writer, for one that has written nothing or that has a buffer of its own beneath it, and with `buffering=0`. Arrow's IPC writers and streams write from C++, with no frame.
Of an unknown class nothing says that it has an end to write: many that are never closed, such as `csv.writer`, have none.

**Cost.** CPU for a write of five bytes, in six runs each, old and new alternately, on a busy machine:

| | before | after |
|---|---|---|
| plain, Python 3.10 | 109 to 184 ns | 175 to 291 ns |
| plain, 3.14 | 70 to 135 ns | 115 to 231 ns |
| gzip, 3.10, which passes on each write | 1.0 to 1.6 µs | 3.2 to 5.4 µs |
| gzip, 3.14 | 201 to 352 ns | 217 to 343 ns |

**Test.** `test_open_writers.py`, which replaces three cases of `test_closing_a_file_beneath_an_open_writer_saves_just_what_reached_it` that asserted the bug.
`test_a_close_beneath_an_open_writer_of_arrows_publishes_nothing` is expected to fail, and so is `test_a_close_beneath_an_open_compressor_of_text_does_not_empty_the_file`, from an independent test of the fix. That also found that a file opened with `compression` is not watched.

**Found by.** Running the withdrawn tests again.

**On [a local disk](../reviews/local-disk-0.8.0.md).** The same program goes wrong there too.
