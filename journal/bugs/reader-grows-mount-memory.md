# A mount's memory grew with every read of an open file

**Showed.** Each 20,000 reads of one file took 60 MiB more.

**Cause.** A file is read in a transaction, which keeps every request for a replay.

**Fix.** The transaction is replaced after 1,024 reads. That cannot be done for a file that has lost its name, whose reads still added up.

**Test.** `mount::open_files::reading_one_file_for_long_takes_bounded_memory` failed on the program before the fix, and passes now. The reproduction
exits 0.

**Cost.** Each replacement costs a request, and starts read-ahead afresh.

**Attempt to break it.** An independent review reran the reproduction, and fixed [the case that was left](nameless-file-grows-mount-memory.md).

**Found by.** The independent reviews of `e9bd3a6`.
