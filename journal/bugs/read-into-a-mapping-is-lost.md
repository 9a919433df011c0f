# A `read` straight into a writable mapping can be lost (open)

[The new mount](../versioned-mount.md) drops no page, which leaves one case: an `O_DIRECT` read has pinned its pages when the kernel drops them, as it does after any change of size and when a lock reloads the file. The script shows the first.

The lock's half has the same cause, that no request tells the mount of a pin. A lock must show its last holder's bytes in a mapping, or SQLite and LMDB read old rows, and only a drop can do that. To refuse the lock wherever a page
might be pinned would refuse every program that maps and locks. The read must also outlast another client's rewrite, and be made outside the lock, so its bytes could never have committed. What is lost is the error.

A growing `ftruncate` drops no page if the mount first stores the new last byte by a notification, as a toy server showed. That was not built here. By reading, the store waits for the page's lock, which a
page fault can hold while it waits for a write-back that the truncation has put off. To give that wait up would let the store land late, over newer bytes. Shrinking and locks would remain in any case.
An independent reader noted that the mount could now refuse a change of size while `/proc` shows a writable mapping. That would stop every program that grows a mapped file, and was not built either.

What follows is about the old mount.

**Showed.** An independent review had one program read a file of an everyday mount, 1 MiB at a time, into a mapping of another, with an `msync` after every fourth. Every call succeeded, and
about 300 of 16,384 pages held zeros. `e9bd3a6` got that right, but it too loses the bytes if the mapped file is opened during such a read.
A second review lost them in three tries of four with a lone program that gave the file its size by a `write`, as NumPy's `memmap` does.

**Cause.** A read that goes past the page cache pins its buffer's pages, and fills them when the answer comes. The kernel drops a file's pages whether they are pinned or not, so the
bytes go to pages that belong to no file. The mount had them dropped after each of its own commits, and all at once when it had 256 MiB of them. The kernel also dropped them at each `open`, and when a `stat` showed a new time.

**Fix.** In part. Under a lease nobody else can have changed the file, so an `open`, a `stat` and the mount's own commits now drop no page. What a `write` or a truncation must drop has gone before that call returns.
At 256 MiB the newest quarter stays. So a lone thread that fills a mapping in order loses nothing, whoever looks on.

Later the mount came to put the bytes in the buffer itself, before it answers. It finds the buffer in `/proc`, writes each page by its address, and reads that back.
That closes every trigger below for `read` and `pread`, if the mount may trace the reader. It looks at every read while it has such pages of its own, and otherwise at none for 20 ms
after that descriptor has been read into ordinary memory. Copying 16 MiB while another process mapped, truncated or
wrote the file, nine runs of ten had lost pages, up to 508 of 4,096. Afterwards none of five with `read` did.

**The rest is open.** The read must be by `O_DIRECT` from another filesystem. Or it is from an everyday mount, and by the `readv` family, AIO or io_uring, or into a mapping on another mount within those 20 ms, or by a thread that the mount may not trace.
And one of these must happen to the mapped file during it:

- Anybody on that mount calls `mmap` on it, truncates it, or writes to those pages. A write that extends the file counts for its last page.
- Its lease is recalled, since another client writes it, or another mount wants pages of it and has it open for both reading and writing. Or the lease is broken, or could not be had.
- The mount comes to have over 256 MiB of its pages, and these are not among the 64 MiB that it served last.
- Another mount shortened it, or moved the end that an append went to, and the kernel is only now told. Or some of its writes are lost.
- The mapping is under `run --mount` or a task's `mount`, where there is no lease, and the file is opened or its size or time changes.

We saw losses from `mmap`, a truncation and a recall. The others come from reading the code. `chmod`, `link`, `rename` and a reader on another mount lost nothing.

By reading, the mount could write to the buffer after its call has ended in two cases: if root aborts the connection just then, or if io_uring reads the same file in that thread as the call returns.

**Why no whole fix is possible.** The kernel drops the pages at `mmap` and after a truncation without asking, and no notification of ours spares a pinned page. A lease cannot be returned with pages left, since only a drop
makes the next store fault. Nor can a drop be put off until the reads are over, or the loss reported. The pages are pinned before the mount hears of the read, and of `O_DIRECT` on another filesystem it never hears.
All that it sees is a page that comes back unchanged and is later asked for again. A program that stores a byte's own value, or whose read was of the same bytes, sends just the same requests. And a page that was cleaned
between the pin and the drop does not come back at all. To refuse such pages would [refuse sound programs](idle-store-is-refused.md), and still miss that last case.

Two ways would narrow it further, and were weighed but not built. Reads through the page cache pin nothing, but they show [the padding of a growing file](sendfile-can-copy-padding.md) to every `read`, and leave `O_DIRECT`.
The mount could always look at every read's buffer, but that takes over half the speed of all small reads.

A third was built and not kept: to hold back the drop for a recall until this mount's reads had been answered. With a mount that could not trace the reader, six copies of 16 MiB lost 2,297 pages, against 2,392 without it.
As far as we can tell, most are pinned by a read that is still waiting for its other pages, and of which the mount has yet to hear.

**Widened.** A mapping's pages are now also dropped when [another client wants the file's lease](../live-inode.md).

**Test.** The eight `mount::outdated_pages::what_is_read_into_a_mapping_outlasts_...`, whose programs lost bytes before their fixes. All check what the cluster holds. `bugs/open/read-into-a-mapping-is-lost` shows what is left.
It first opened the file, then mapped it again, and now also takes the right to trace from its mount. It tries `readv` too, on a mount that keeps that right.

**Cost.** Under a lease, a `write` that extends the file takes two more notifications. Fewer pages are read again. While a mount has pages that can be stored to, all its reads are slower: on a very busy machine, 23 MB/s
for 61 in pieces of 8 KiB, and 230 for 290 in pieces of 1 MiB. AIO on an everyday mount now waits for each transfer as it is submitted.

**Attempt to break it.** An [independent review](../reviews/mount-fixes.md#a-fourth-review-what-drops-pages) of the first part found the lone program above, and added the rest. Another tried to make the kept pages wrong. After each of 2,220 random stores, writes, appends, truncations, opens and changes of mode on two mounts,
a mapping agreed with a model, and so did the cluster in the end. After a broken lease an `open` showed the other's write, even if this mount had committed first. But its lone reader lost up to 24 pages beside a process that did nothing but open the file twice as the
reading began, which the latest part has mended.
An independent tester made about 10,000 random reads and vector reads into mappings that others mapped, truncated or wrote, most of them while nodes were killed and paused, and lost no byte; AIO, io_uring and killing the mount during such reads also held. It found two new bugs: a read into a mapping that is only `PROT_WRITE` fails with `EFAULT` ([read-into-write-only-mapping-fails](read-into-write-only-mapping-fails.md)), and a `readv` whose vector changes during the call has the mount write outside its buffers ([readv-writes-outside-its-buffers](readv-writes-outside-its-buffers.md)). An independent tester, on cafac23, made about 140 reads into mappings on the same mount and on another, with nobody else using the mapped file, and all were right.

**Found by.** An independent review; see [changed-tests](../reviews/changed-tests.md) and [mount-fixes](../reviews/mount-fixes.md).
