# Reading a job's large records took nearly all the memory that its test allows

**Showed.** After tasks' records came to hold lookups too, `large_records_do_not_add_up_in_the_memory_of_a_scheduler_that_inherits_them` failed once,
with 73 MiB against a limit of 70. Six more runs took 48 to 72 MiB.

**Cause.** Records were read in pages of up to 4 MiB. The scheduler holds one page at a time, so the rest was probably freed pages that the allocator
kept.

**Fix.** A page is sized to about 512 KiB, by the records of the page before it.

**Test.** The same test, unchanged. Eight runs then took 13 to 21 MiB.

**Cost.** A job with large records takes more requests to read.

**Attempt to break it.** An independent review only read the fix, and ran its test.

**Found by.** The project's own tests.
