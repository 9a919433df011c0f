# Under `run --mount`, a mapping undid a `pwrite` to its page

**Gone** with [the new mount](../versioned-mount.md), by its rule 1. The test is `mount::commands_beside::a_busy_mapping_undoes_no_write_to_its_page`. What follows is about the old mount.

**Showed.** One process wrote single bytes, another stored through a mapping to another byte of that page, and two more asked for the file's stat. `run` exited 0, and the committed file lacked 15 of 7,594 writes.

**Cause.** By reading. A transaction's mount uses the page cache. The kernel makes a write in its page before it sends it, and a `stat` or `open` can have that page dropped and asked for again.
The mount served requests in any order, so the new page could lack the write, and was later written back whole.

**Fix.** In part. A read now waits for the write that came before it, and is made again if one comes meanwhile. The same program then lost none of 6,150 writes, nor of 12,000 with more processes.

**The rest is open**, though we have not seen it: a writer that stalls in the kernel before it sends its write, for as long as the page takes to be dropped and served. To drop the page before we answer the write would hang
when the kernel holds it locked. Twins cannot tell such a page from one to which the old byte was stored again. Not tried: to ask the kernel for the page (`FUSE_NOTIFY_RETRIEVE`, which our FUSE library lacks), and mend it if it differs.

**Test.** `write_order::tests`, and `bugs/open/run-mount-mapping-undoes-pwrite`, which timing decides. No test with a real mount fails every time without the fix.

**Cost.** In a transaction, a read that overlaps a write to the same file can be made twice.

**Attempt to break it.** An independent tester ran the reproduction once, which lost none of 1,000 writes, and about 50,000 random writes, stores, reads, stats and opens by several processes under `run --mount`. It saw no loss and no hang.

**Found by.** An independent tester of the clients.
