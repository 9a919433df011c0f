# A new scratch disk handed one user's account to the next

**Showed.** After the worker's folder was emptied, the next submitter got the first one's id, and read the private file that her task had
left in `/dev/shm`.

**Cause.** The table of accounts was in the scratch folder.

**Fix.** The table is [the machine's](two-workers-share-an-account.md).

**Test.** `another_worker_or_a_new_scratch_disk_hands_on_no_account`, which was seen to fail without the fix. The reproduction now exits 0.

**Cost.** Emptying the scratch folder no longer frees ids.

**Attempt to break it.** An independent review reran the reproduction and read the fix, and found nothing. It tried no variant.

**Found by.** The independent reviews of `e9bd3a6`.
