# A dead client's transaction stayed open for as long as failovers went on

**Showed.** With a failover every 10 s, `txn outcome` answered "open" for ever.

**Cause.** Each reign counted a session's silence from zero.

**Fix.** A session's row records how many whole quarters of its lease it has let pass, up to three, and a successor counts on from there. Any request
ends the silence. A client that renews on time causes no such write. The message of exit 3 now names `txn abort`.

**Test.** `failovers_do_not_renew_a_dead_clients_lease_nor_end_a_live_ones` in `sim/src/scripts/failovers.rs`, which failed without the fix. The
reproduction exits 0, after 26 s.

**Cost.** The row of a session has one more field. Reigns that are each shorter than a quarter of the lease still count for nothing.

**Attempt to break it.** An independent review reran the reproduction, which exits 0, and read the fix. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
