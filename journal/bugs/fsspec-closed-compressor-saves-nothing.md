# Closing a compressed file from `fsspec.open(...).open()` saved nothing

**Showed.** `close` returned, and only a warning followed. The guide's `spec.open(path)` for pyarrow's writers saved nothing either.

**Cause.** A compressor leaves the file beneath it open, as do pyarrow's writers, and a file that is never closed is discarded.

**Fix.** fsspec's compressors are registered again so that closing one closes a file of ours. The guide now opens the file in a `with` block. A file
that nobody closes is still discarded with a warning, since nothing shows it to be whole.

**Test.** In `integrations/python/tests/test_whole_files.py`: `test_closing_a_compressor_of_fsspecs_saves_its_file`. The tests failed without the fix.

**Cost.** None.

**Attempt to break it.** An independent review wrote gzip, bzip2, xz, zip and tar through pandas, in and out of a transaction, and found nothing. By
reading, the wrapped compressors hand other filesystems' files back untouched.

**Found by.** The independent reviews of `e9bd3a6`, which left no script for it.
