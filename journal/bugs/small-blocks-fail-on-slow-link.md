# `put` always failed on a slow link if its blocks were small

**Showed.** With 64 KiB blocks and 45 Mbit/s, `verify/faults/run --harsh --racks --seed 9211 --only 'slow link'` failed 5 times of 5:
"the ticket has expired", after 80 s or more. At 340 KB/s, blocks of 256 KiB and of 320 KiB failed too, and at 170 KB/s a tree of 4 KiB files.

**Cause.** Blocks of up to 256 KiB skipped the upload window, so 48 MiB were queued at once. Their tickets expired in the queue, and
each was sent again at the back of it. Larger blocks met the same on a slower link: the window began at 8 MiB, and four parts
of a copy always went at once.

**Fix.** Small blocks have a window of their own, and both windows begin at 512 KiB. A block that comes too late while others get
through shrinks its window to that, and waits for its turn again, with a new timeout. Blocks go on waiting while parts of another
are being taken. A copy's first part goes alone, and then only as many as cross in 2.5 s. A put is awaited for as long as
those ahead of it are being answered. The mount and Python use the same code.

**Test.** In `crates/app/cli/tests/program/slow_links.rs`: `small_blocks_are_stored_…`, `blocks_just_too_large_to_be_small_…`,
`tiny_files_are_stored_…`, `a_block_is_stored_though_four_of_its_parts_…` and `blocks_are_stored_though_the_link_becomes_slow_…`.
All five failed without the fix. The reproduction then passed.

**Cost.** A new client takes a few round trips to open its window, and a block of several parts takes one more. While datanodes
take over 0.4 s to store a block, only 512 KiB of small blocks go at once. None of this was measured. A put to a datanode that
falls silent is given up 5 s after its last answer to an earlier one. A copy still needs about 140 KB/s, since
1 MiB must cross within a ticket's life.

**Attempt to break it.** An independent review sent twelve writes through one client with one of two datanodes paused or killed, and each failed after 30 or 31 s.
With it cut off from the client alone, [most failed untried](waiting-block-has-no-time-left.md). On loopback, 200 MiB in blocks of 64 KiB or 4 MiB, and 3,072 tiny files, took about as long as before.
The limit of 140 KB/s was [a bug of its own](put-fails-on-a-very-slow-link.md). The mount was not tried.

**Found by.** The independent [check of the promises](../runs/promise-checks.md).
