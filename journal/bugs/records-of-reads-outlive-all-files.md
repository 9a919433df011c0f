# Each ended job that had used its transaction kept a block for 30 days

**Showed.** After [reads through transactions were recorded](up-to-date-ignores-listings-and-transaction.md), `verify/faults/run --minutes 4 --seed 8101
--racks` broke `reclaim`: with every user's file removed, 293 small files were left.

**Cause.** A job's record of reads was always a file, and now nearly every job has one.

**Fix.** A record or manifest of up to 16 KiB is the note of a folder, as a page of a timeline is. Only a larger one is a file.

**Test.** `a_record_of_reads_takes_a_file_only_if_it_is_large`. It failed without the fix. The same fault run, on a debug build, then held `reclaim`.
It broke `alive`, as twelve of its sleeping clients died of SIGHUP; that was probably because the shell which had started it in the background ended.

**Cost.** Such records lie on the namenodes' disks until their job is forgotten.

**Attempt to break it.** An independent review ran its test, and a fault run of a minute and a half, in which `reclaim` held.

**Found by.** The independent [check of the promises](../runs/promise-checks.md).
