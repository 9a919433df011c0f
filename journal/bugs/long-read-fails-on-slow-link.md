# A long read over a slow link failed while bytes were arriving

**Showed.** At 400 KB/s, `cat` of 40 MiB gave up after 50 s: "no copy of a block can be reached". At 700 KB/s it passed.

**Cause.** A datanode takes no more requests from a connection on which 8 MiB of answers wait, and a reader asks for 16 MiB ahead. So
a ticket expired before it was looked at. The refusal came after the read's 30 s were over, and it was not tried again.

**Fix.** When a ticket is refused as old after its call has waited behind other answers, the read asks again, and its timeout begins
anew. Repair already did so, and passed with blocks of 4 KiB at 100 KB/s and of 64 KiB at 340 KB/s.

**Test.** `a_file_is_read_though_tickets_expire_behind_what_is_read_ahead`, in `crates/app/cli/tests/program/slow_links.rs`. The same
steps failed without the fix.

**Cost.** None.

**Attempt to break it.** An independent review made one read of 24 MiB at 500 KB/s, and [it never ended](large-read-never-ends-on-slow-link.md).

**Found by.** Not recorded. It was met while other bugs were being fixed.
