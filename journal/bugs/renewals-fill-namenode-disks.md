# One user's renewals could fill the namenodes' disks, so that not even a removal committed

**Showed.** A pair of renewals listed 80,000 transactions that were never begun, and then ended them. Each got a row for an hour. A few
dozen pairs filled disks of 128 MiB.

**Cause.** Rows of outcomes and of sessions were not charged against the reserve, and nothing bounded them.

**Fix.** They are all charged now. A removal needs such rows too, so they may use the reserve, but only 20,000 for each user. Beyond that
his new sessions, transactions, aborts of what was never begun, and renewals that add rows are told to wait. See `namenode/allowance.rs`.

**Test.** `outcomes_cannot_fill_the_disks_so_far_that_another_cannot_remove` floods with renewals, aborts and sessions in turn. Without the
fix an earlier form of it lost the coordinator in the first flood. The reproduction now exits 0.

**Cost.** While the namenodes are full, a user who has run about 6,000 commands in an hour waits until there is room, and cannot remove
anything himself. Superusers are exempt. The counts are in memory, so a failover gives each user a new share. A user can still take all room
outside the reserve for an hour, as he can with folders.

**Attempt to break it.** An independent review reran the reproduction, and read every request that adds a row to the ledger. It mended [the
cost to a user who keeps trying](spent-allowance-bars-removals.md).

**Found by.** The independent reviews of `e9bd3a6`.
