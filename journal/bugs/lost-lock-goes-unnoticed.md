# A program whose lock was lost read two versions, or unlocked as if its writes had committed

**Showed.** A mount was paused past its session. A read-only SQLite transaction on it then summed a table to 20,050, though every version summed to 20,000.
And of 525 increments under `fcntl` locks whose unlocks had succeeded, 524 were in the file.

**Cause.** A lost lock was simply taken out of the mount's table. Its descriptor still counted as a locker's, so another program's lock reloaded its pages. So did an `open` by its own process,
before anything had noticed the loss. An unlock that found nothing in the table succeeded.

**Fix.** Lost locks' descriptors hold their version until they ask for a lock again. A reload first asks whether the sessions that hold the file's locks are alive, which costs a request.
An unlock by a writer reports lost writes, whether or not the lock is still known.

**Test.** `mount/locks.rs`: `a_reader_that_has_lost_its_lock_keeps_its_version_until_it_locks_again` and `an_unlock_fails_if_its_writes_were_lost_even_when_another_has_noticed_first`.

**Found by.** [An independent tester](../reviews/locks-rollbacks-reads.md).
