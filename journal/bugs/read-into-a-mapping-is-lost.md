# A `read` straight into a writable mapping can be lost

**Showed.** An independent review had one program read a file of an everyday mount, 1 MiB at a time, into a mapping of another, with an `msync` after every fourth. Every call succeeded, and
about 300 of 16,384 pages held zeros. `e9bd3a6` got that right, but it too loses the bytes if the mapped file is opened during such a read.

**Cause.** A read that goes past the page cache pins its buffer's pages, and fills them when the answer comes. The kernel drops a file's pages whether they are pinned or not, so the
bytes go to pages that belong to no file. The mount had them dropped after each commit of their own stores, and all at once when it had 256 MiB of them.

**Fix.** In part. Under a lease, the commit of stores drops no page, and at 256 MiB the newest quarter stays. So a lone program that fills a mapping in order loses nothing.

**The rest is open.** Pages are still dropped when the lease is recalled and after a `write`, and by the kernel at each `open` and when a `stat` shows a new time. We looked for a way to put a drop off, or
to report it, and found none. The mount is not told where a read's buffer is, the pages are pinned before it hears of the read, and of `O_DIRECT` on another filesystem it never hears. A lease
cannot be returned with pages left, and the kernel has no notification that spares pinned ones.

**Test.** The two `mount::outdated_pages::what_is_read_into_a_mapping_outlasts_...`, whose programs lost bytes before the fix. `bugs/open/read-into-a-mapping-is-lost` shows what is left.

**Cost.** None. Fewer pages are read again.

**Attempt to break it.** None yet.
