# A reader beside appenders and a writer in place sees a torn line (open)

**Showed.** Two mounts appended to one file, and both also stored to a mapping of it. A program that followed the file read a line that was too long. The saved file was right.

**Cause.** Beside a writer in place, readers share the [live node](../live-inode.md). After that moves on, the kernel can still put an append at the old end, over another mount's bytes. Two waits kept readers from seeing that, and a clock ended each.

1. The append's answer waited only 250 ms for those pages to go, since the purge may be waiting for that very write's page. A purge that was merely slow let the answer out, and the kernel showed the new size over the old pages.
2. The new size waited only 50 ms for the kernel's lock, since a seek may have that and be waiting for the size. But an append may have it, and have chosen its offset. The kernel then copied its bytes below the new size, where they showed at once.

**Fix.** No clock ends either wait, short of the mount's `--timeout` or a quarter of it.

1. The append begins a purge of its own. It is answered when that has ended, or when the purge's thread is seen in one and the same uninterruptible sleep five times, with every earlier `READ` and write-back answered in between.
   The purge then waits for the write's own last page, which nobody can read, and has passed the others (`purge_for_write`).
2. The size goes without the lock only if `/proc` shows that a thread which waits for it is in something other than a read (`hold_unless_a_seek_does`).

**Test.** For the first cause, `mount::followers::beside_a_writer_in_place_they_see_no_displaced_append_however_late_its_pages_go`, which failed before. The second has none, since we know no way to stop an append at that point.
We found it by a stress of two mounts, each with appenders, readers and a mapping, for 20 s at a load of 50 to 170:

| | runs with a wrong read |
|---|---|
| before | 9 of 12, and 2 of 6 with appends in bursts |
| with the first fix | 1 of 20 |
| the same in bursts, with the 50 ms cut to 1 ms | 3 of 10 |
| that, with both fixes | 0 of 20 |

**What is open**, by reasoning alone. A mount that may not trace a thread takes it for a seeker, and so has the second cause still. That is any mount without root where Yama's `ptrace_scope` is 1 or more.
And a reader that the kernel preempts between taking a page and copying it keeps that page through a purge.

**Found by.** [An independent review](../reviews/live-inode-0.8.0.md).
