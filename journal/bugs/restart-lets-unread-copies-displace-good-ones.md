# A datanode that restarts while it reads what it brought back has good copies deleted for unread ones

**Showed.** It is what [an earlier fix](returning-copies-still-displace-good-ones.md) left. dn1 died with a bad disk and was written off. It returned, and was restarted once more while it read its copies.
`wait-safe` passed, one other disk was replaced, and 683 and 638 of 12,000 blocks were lost in two runs. Without the second restart none was.

**Cause.** Which copies are unread is only in the datanode's memory (`datanode/outbox.rs`), while the rows already list them.

**Fix.** The rows already say whether a datanode has ever had copies taken out of them, and whether its last inventory ended. If the first holds, its inventory reads every copy, unless this coordinator saw it join with none left unfinished. One that was forgotten, and joins with copies, counts as having had them taken out.

**Test.** `a_datanode_that_restarts_while_it_brings_copies_back_is_told_to_read_them_all` failed without the fix. The reproduction now exits 0, since `wait-safe` is still having blocks spread when its 120 s are up. So it never came to take the disk. In one run that took the disk after 25 s regardless, no block was missing.

**Cost.** A datanode that has ever been written off or lost a copy reads its whole disk if it restarts, or the coordinator changes, during its inventory. `wait-safe` waits for that.

**Attempt to break it.** An independent tester reran the reproduction with 300 s for `wait-safe`. That was still having blocks spread, and had got to about the 10,700th of 12,000, so the disk was again not taken.

**Found by.** An independent tester of the fix before it.
