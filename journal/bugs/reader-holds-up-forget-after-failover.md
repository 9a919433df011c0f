# After a failover, a reader on a mount holds up `forget`

**Showed.** A datanode had died, and all was repaired. With a file open on a mount for reading across a failover, `admin forget` waited 70 s, and passed once the file was closed. `drain` waited too. No data is at risk. It is new with [an earlier fix](failover-lets-drain-pass-open-blocks.md).

**Cause.** `has_inherited_writers` (`namenode/sessions.rs`) counts an older transaction as a writer unless this coordinator has seen it claim to be read-only. The mount's made no such claim: that it never commits was a flag in the client alone.

**Fix.** `Files::consistent` and streams begin with `Start::Reader`. The coordinator signs that into the grant, so its successor knows too, and refuses the commit. A reader may still write, for its own reads. The earlier fix stays.

**Test.** `a_reader_from_before_a_failover_does_not_hold_up_forgetting_a_datanode` and `the_coordinator_refuses_a_readers_commit`, in `crates/app/cli/tests/program/library.rs`. With `Start::Fresh` put back, the first was still waiting after two minutes.

**Cost.** `forget` can give up the last copy of a block that a reader has written for itself, as a mount does for a file that is open and removed. That read then fails.

**Attempt to break it.** None yet.

**Found by.** An independent tester of recent fixes.
