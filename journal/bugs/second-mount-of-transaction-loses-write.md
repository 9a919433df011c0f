# Two mounts of one transaction missed each other's writes

**Gone** with [the new mount](../versioned-mount.md), by its rule 8. The test is `mount::commands_beside::a_second_mount_of_the_transaction_is_the_first_in_another_place`. What follows is about the old mount.

**Showed.** Under `run --mount` a program wrote to a file and kept it open. A nested `run --mount` read the old bytes, and wrote and closed. The earlier write committed over the later.

**Cause.** Mounts settle their writes before another process's request, but not before each other's, or two could wait for each other.

**Fix.** In part. A `run --mount` within a transaction that is mounted already uses that mount.

**The rest is open**: one with `--mount-at`, and two side by side under a `run` that has no mount. Two ways were not tried, since each changes what is said on the transaction's socket: to have the other mounts
settle at each `open`, and to stop gathering writes while there are two. Neither would keep two mappings in agreement.

**Test.** `mount::shared_transaction::a_nested_run_sees_what_the_outer_has_written_and_is_not_undone_by_it`. `bugs/open/second-mount-of-transaction-loses-write` uses `--mount-at`.

**Cost.** One more variable, `PACTFS_MOUNT_TXN`. A write that is lost under such a nested `run` now fails the outer one, and not the inner.

**Attempt to break it.** An independent tester reran the first reproduction, which exits 0, and nested `run --mount` two deep, under `--mount-at`, around a new transaction, and with a failing command, a late descendant and a daemon. It found nothing.

**Found by.** An independent tester of the clients.
