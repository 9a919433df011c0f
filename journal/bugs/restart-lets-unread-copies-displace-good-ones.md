# A datanode that restarts while it reads what it brought back has good copies deleted for unread ones

**Showed.** It is open, and is what [an earlier fix](returning-copies-still-displace-good-ones.md) left. dn1 died with a bad disk and was written off. It returned, and was restarted once more while it read its copies.
`wait-safe` passed, one other disk was replaced, and 683 and 638 of 12,000 blocks were lost in two runs. Without the second restart none was.

**Cause.** Which copies are unread is only in the datanode's memory (`datanode/outbox.rs`), while the rows already list them.

**Fix.** None has been tried. Something durable must say that the first pass after a write-off has not ended, so that it stays a reading pass until it has.

**Test.** `bugs/open/restart-lets-unread-copies-displace-good-ones`.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** An independent tester of the fix before it.
