# A block that took over 10 s to fetch was never repaired

**Showed.** With 64 MiB blocks and a source behind 40 Mbit/s, `wait-safe` never returned.

**Cause.** A fetch had one ticket for the whole block, and each try began at the first part.

**Fix.** The keeper orders a fetch that is getting on again every 2.5 s, with new tickets, which the running fetch takes up. A
read whose ticket expired in a queue is repeated with the new one.

**Test.** `a_block_is_repaired_though_it_takes_longer_than_a_ticket_lives`, in `crates/app/cli/tests/program/slow_links.rs`. It failed
without the fix. The reproduction then passed.

**Cost.** The keeper keeps each order in memory until its fetch ends.

**Attempt to break it.** An independent review reran the reproduction, which passed. Beyond that it only read the code, and found
nothing.

**Found by.** The independent reviews of `e9bd3a6`.
