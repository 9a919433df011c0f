# A program that kept opening a file kept another mount from writing it

**Showed.** A program with very many mappings held a file open `r+`, never wrote it, and opened it afresh twice a second. A writer on another mount got `EBUSY` at its timeout, where 0.6.0 let it write after a second.
One that opens it more than five times a second needs no mappings for that, and does it on 0.6.0 too.

**Cause.** Each open keeps a wanted lease for 200 ms, and has [the search for mappings repeated](new-mapping-loses-its-lease-to-an-old-search.md). Nothing bounded how often.

**Fix.** Once nothing but opens has kept a wanted lease for a second, further opens for writing wait until it has gone, or until a write or a mapping is found (`await_recall` in `leases.rs`).

**Not chosen.** To hold `leasing` during the search. A page fault can wait for that lock while it holds a page, which the search's purge needs. To make every open wait would fail a program that opens its file twice and then writes by the first descriptor.

**Cost.** Such an open waits for a search, and then for the other mount's turn.

**Test.** `mount::recalls::a_program_that_keeps_opening_a_file_lets_another_mount_write_it`. `a_holder_that_writes_or_maps_its_file_can_open_it_again_while_another_waits` guards against waiting too much.

**Retested.** An independent test traced no new bug to this fix. But its bound covers only opens, and not [a program that keeps mapping the file](remapping-program-starves-a-writer.md).

**Found by.** An independent test of the last mends of 0.7.0.
