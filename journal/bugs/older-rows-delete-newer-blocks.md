# Namenodes that serve older rows had the newer blocks deleted

**Showed.** All three namenodes were restored from backups; or one was behind, and the disks of the two others were not mounted at a start. Either is past what is promised.
Within 10 s of the first write, every block that was newer than the rows had been deleted. The runbook's way back to the newer commits then returned only their names.

**Cause.** A block with no row is garbage once its transaction has ended. That infers from an absence, so it is only as good as the rows.

**Fix.** Datanodes [witness the namenodes' history](../witnesses.md), and a coordinator that lacks what one has seen deletes nothing until `pactfs admin accept-rollback --yes`.

An earlier, partial fix had a coordinator keep the blocks of the sessions and compactions whose ids it had itself [leapt over](restored-namenodes-swap-in-anothers-bytes.md). Its successor did not know of the leap,
and it could not cover a session that was already open in the older rows, such as a mount's. It is gone.
Keeping the blocks of every session that the rows do not name was tried too. Ended sessions are forgotten after an hour, so transactions that had ended were open again, and the simulator failed one seed of 200.

**Test.** `cli/tests/program/rollbacks.rs`, whose first test is the old reproduction, and the simulator's drill in `verify/sim/src/rollback.rs`.

**Cost.** One more command after a restore that was meant.

**Attempt to break it.** None yet on this fix.

**Found by.** An independent tester of the operator's tools.
