# A datanode on a read-only disk

**The problem.** ext4 goes read-only after an error. The datanode stopped at its next write, and would not start again, since recovery writes. If it had a block's last copy, that could not be read until the whole disk had been cloned.

| option | why, or why not |
|---|---|
| A command that copies blocks off the folder | Somebody must know to run it, and the files cannot be read until then. |
| Carry on in the same process | After a failed fsync the page cache may hold bytes that the disk lacks, and receipts have been signed. A new incarnation voids those. |
| Start, and report no free space | Its copies would go on counting, on a disk that has just failed. |
| Start, and record a drain | The operator would have to undo that after mending the disk. |
| **Start, and say so in every report** | Chosen. The block manager empties it as it does a draining one, and forgets that when it reports from a disk that takes writes. |

- It signs no receipt, since it can sync nothing. Every byte that it serves still matches its sum.
- It is sent no deletions. Their rows wait until the disk is mended or replaced, or the datanode is forgotten.
- `wait-safe` waits until no row lists it.
- The disk is tried by setting the folder's times, and not by its mount flags, which newer kernels leave as they were after an error in ext4.

**Tested** on a read-only bind mount. No real ext4 error was provoked.
