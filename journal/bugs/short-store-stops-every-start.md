# A namenode whose store had lost its last pages panicked at every start

**Showed.** In an independent review 8 KiB were cut from the store of a killed namenode. It failed an assertion in redb at each start, where the
runbook says that damage is mended unasked.

**Cause.** After a crash redb takes the file's length on trust, and then finds pages in use beyond it.

**Fix.** A file that is shorter than its header says is damaged, and is set aside. redb makes a larger size durable before the header names it, and
shrinks the file only afterwards, so no crash leaves one.

**Test.** `a_database_that_was_cut_short_is_set_aside` in `store/tests/store/last_copy.rs`, which failed without the fix.

**Cost.** None known.

**Attempt to break it.** On a real cluster an independent review cut 1, 4,096 and 40,000 bytes from a killed namenode's store, and then cut it to
4,096, 100 and 0 bytes. It started each time, nothing panicked, `wait-safe` passed each time, and `fsck` passed at the end.

**Found by.** An independent review; see [namenodes-fixes](../reviews/namenodes-fixes.md).
