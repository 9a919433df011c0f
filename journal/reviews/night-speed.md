# Did the work for a faster night cost a right answer?

This is an independent review of `e9bd3a6` to `7774dd3`: the [cache of hot files and the deferred steps](../hot-files.md), [write-behind](../write-behind.md),
[cheaper reads](../read-path.md) and [writes](../cheaper-writes.md), [full disks that are waited out](../disk-reserve.md),
[postponed timeouts](../starved-clients.md), [sick workers](../sick-workers.md) and [admission](../admission.md).

We found no wrong answer, no lost data and no leak between users. We found one hang and one way to waste a task, and both are mended.
[The changed tests](changed-fault-tests.md#from-e9bd3a6-to-7774dd3) are recorded apart. This review also began fault runs, but the machine was shut down, and their records were lost.

## Found and mended

**A pipeline hung while its worker's pool was empty.** A task that finds the pool of 2 GiB empty may have one answer under way at a time. A joined `pactfs cat` had one thread, so while
it was blocked on a full pipe it did not receive what it had asked for ahead. That unread answer held the task's one place. In `paste <(pactfs cat a) <(pactfs cat b) ...` the
other `cat` then waited for the place, and `paste` waited for that `cat`. By arithmetic, two tasks of a hostile user nearly empty the pool, and so do eleven honest ones that each run four commands with 64 MiB blocks.
Commands that move many bytes now have a second thread when they are joined. The new test hung for its 60 s without that.
The pool's own test missed it because it asked only whether one request could go on, and no test ran a real pipeline with an empty pool.

**An outage in the middle of a command threw away the whole attempt**, once its output was being uploaded early. With all datanodes paused for 45 s, and resumed before the command ended,
`e9bd3a6` ran the command once and the new program ran it twice. The cost was known, but it falls on the longest tasks, which had needed no datanode until their end.
Early blocks are now tentative, and the same trial runs the command once. The new test fails without the mend.

## Tried, and held

| what | how |
|---|---|
| Write-behind | Eight tasks under accounts each grew a file past 128 MiB. They then left it, changed a byte in place, changed it through a mapping, shortened it, cut and regrew it, renamed another over it, made it a link, or made it a link and a FIFO for a second each. All eight outputs had the task's own checksum, also after a restart. |
| The low-water mark of sockets | Those runs had packets of 1,500 bytes and receive buffers of at most 32 KiB, far below the mark. Nothing hung. |
| Stdin by `splice` | 169 MB of lines, in nine splits, reached readers that started late, and came out the same. |
| Direct writes | Three times, a file of 95 MB was put in 64 MiB blocks, and every datanode's ext4 was at once shut down without a flush. Every file read back whole, and `fsck` listed all 18 copies. |
| Waiting for room | The tests of small namenode disks also pass with the default wait of 30 s, in one run. |

## Read, and found sound

- **The cache.** Bytes are served only for the inode that the transaction's own revalidation opened, with its own rights, and only within the span of positions for which they are known.
  A fill that lands late, a log that has forgotten, and a new coordinator all drop bytes. Every commit that hides bytes passes through the log, and a truncate does too. Compaction changes no bytes.
  A transaction that has renamed, linked or changed a mode neither reads from the cache nor fills it, so nobody can file his bytes under another's inode. Inode ids are never used again.
  A named snapshot that is judged by today's permissions is never served from it.
- **Deferred steps.** A default mode does not depend on the parent folder or on a umask. Conflicts were always found at the commit. A step that fails after all ends its transaction.
- **Spare buffers** are never given for zeroed memory, and a direct write pads with zeros, within its own pages.
- **A commit that waits for room** runs its steps once, unless nobody has seen its snapshot, and a client that gives up settles the outcome with an abort.
- **Duplicates of a slow worker's tasks** stay within the job's limits on duplicates. **Admission** still sheds after 2 s, and never holds up a renewal.

## Left as it is

All of these are from reading.

- **The fault check and the simulator never reach direct writes or write-behind**, since their blocks and outputs are small. The simulator's processes are never held up, so it does not postpone timeouts either.
- A stopped process, or a program of the user's own that leaves an answer unread, can still hold up the rest of its own task while the pool is empty.
- The low-water mark relies on the kernel to wake a reader when the mark is lowered or the receive buffer is full. We ran only one recent kernel, and the documents name no oldest one.
- A sleep that nobody polls for half a second counts as a hold-up, as when an upload waits for a ticket beside a silent datanode. That only lengthens timeouts, by five minutes at most.
- A deferred step that passes the limit on a transaction's size, after a large clone, is reported as `unavailable`. A task is then retried as if it had been interrupted.
- Any task that has stored a block is suspected of having filled the datanodes. An innocent one fails its job if five of its attempts each meet a shortage of 30 s.
- [One index that differed](../real-programs.md#a-second-try-on-a-busy-host) in a night of real programs was not yet explained. We read the code that uploads small outputs and saw no cause there.
