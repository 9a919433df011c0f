# A block of several parts was never repaired over a link of less than about 90 KB/s

**Showed.** With its only copy behind 60 KB/s, a block of 2 MiB had no second after 180 s. Drains, rebalances and compactions fetch in the same way.

**Cause.** The datanode that was fetching threw its own first parts away, since the next took over 12 s to come.

**Fix.** The parts are kept for as long as the fetch runs. That gives up by itself when nothing crosses.

**Test.** `a_block_is_repaired_though_its_parts_come_further_apart_than_a_datanode_waits_for_them`, in `crates/app/cli/tests/program/slow_links.rs`. It failed without the fix.

**Cost.** None. A fetch still begins again when the coordinator changes.

**Attempt to break it.** An independent review only read it, and reran its test. The parts are kept no longer than the fetch lives, and that ends when its tickets are no longer renewed.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
