# A namenode that rejoined on a tight disk filled it with its own log, for good

**Showed.** It had 70 MiB free beside a store of 105 MiB, under a load of 17 MiB of rows a second. It rejoined, and a few seconds later its disk was full, with 63 MiB of log. It was still out 40 s after the load had ended. A second run ended the same way.

**Cause.** A member flushed every 5 s or 64 MiB, whatever room it had. The flush then found none, so the log could not be trimmed. Even giving up the store needs a little, and failed each time.

**Fix.** A namenode also flushes once what is unflushed comes to an eighth of its free room, or 1 MiB if that is more (`replica/applier.rs`).

**Test.** `a_member_with_little_room_flushes_before_its_log_has_taken_it` in `replica/tests/cluster.rs`, which made no progress without the fix. The first case was run twice more, and it stayed a member with over 20 MiB free.

**Cost.** More and smaller flushes with under 512 MiB free. A disk that does fill to the last byte still waits for an operator.

**Attempt to break it.** An independent tester ran commits of 1 MiB against a member with 30 or 70 MiB free, with 70 also while each namenode in turn was killed or paused: its disk never filled, no confirmed folder was lost, and the replicas agreed. Commits of 12 MiB still filled a disk with 50 to 120 MiB free, five times in five, once with 88 MiB of log, and it stayed out after the load had ended, as it did before the fix.

**Found by.** An independent attempt to break [the fix of catching up on a tight disk](tight-namenode-waits-for-timed-flushes.md).
