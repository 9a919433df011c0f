# What a mounted transaction writes has times from before its commit (open)

**Showed.** A target was made from a source's old bytes while a transaction had written new ones. After the commit the target was the newer.

**Cause.** A transaction's mount sends the time of each write.

**Why it is open.** Its programs have seen those times, and `make` within it relies on their order. To give every file the commit's time would lose that order, and would bring back [an earlier bug](run-mount-shows-newer-mtime.md). A fix needs the coordinator to shift the times at the commit, which is a change of protocol. It was not tried.

**Test.** `bugs/open/transactions-writes-have-early-times`.

**Found by.** Reading, while [the same was fixed for everyday mounts](make-misses-a-write-that-commits-later.md).
