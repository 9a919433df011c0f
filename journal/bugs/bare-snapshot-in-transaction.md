# The Rust library could make a snapshot inside a transaction

**Showed.** `Op::CreateSnapshot`, given to `run` in a transaction that had made a folder, succeeded. Such a snapshot lacks the transaction's
changes, and whatever others have committed since it began.

**Cause.** Only the method `create_snapshot` refused that.

**Fix.** The client's driver refuses the operation, for participants too, unless the transaction commits with its first request and does
nothing but make and delete snapshots. The coordinator still takes it: a client that insists gets a true snapshot of an earlier moment. The
simulator insists, by an option, so that its workload stays as it was.

**Test.** `nor_can_one_be_made_there_by_its_bare_operation` was seen to fail without the fix.

**Cost.** None.

**Attempt to break it.** An independent review only read it, and found no way round in the client: every step passes one of the two checks.

**Found by.** Not recorded. It was met while other bugs were being fixed.
