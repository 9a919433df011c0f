# A scratch file that was removed while open stopped taking writes

**Showed.** After about 98,000 scattered writes on an everyday mount, every write failed with `EINVAL`.

**Cause.** Such a file is written in a transaction that never commits, and that had reached its size.

**Fix.** After 32,768 edits, further writes go to a nameless local file, which is laid over what the transaction has.

**Test.** `mount::open_files::a_removed_file_takes_more_writes_than_a_transaction_could` failed on the program before the fix, and passes now. The
reproduction exits 0.

**Cost.** Those writes take space in the mount's `$TMPDIR` until the file is closed.

**Attempt to break it.** An independent review reran the reproduction and read the code, and found nothing. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
