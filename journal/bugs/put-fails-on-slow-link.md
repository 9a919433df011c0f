# `put` always failed on a link of 50 Mbit/s or less

**Showed.** 40 MB were never stored, though more than that was sent.

**Cause.** A put was given up after 5 s without an answer, and sent again behind its own bytes. A block that had waited 15 s for
the window went anyway, and the wait counted against its timeout.

**Fix.** A connection counts the bytes of large frames as they cross, and a call is given up, or hedged, only when they have
stopped. The kernel holds at most 256 KiB unsent, so that they can be seen to cross. A call that 256 MiB have passed is given up
all the same. A block waits for the window as long as others land, and its timeout begins afterwards.

**Test.** `blocks_are_stored_though_each_takes_longer_than_a_call_may_be_silent`, in `crates/app/cli/tests/program/slow_links.rs`. It
failed without the fix. The reproduction then passed.

**Cost.** A datanode that stalls in the middle of a transfer is given up after up to 10 s, not 5, and a spare is tried 0.1 s later
than before. The effect of the smaller kernel queue on fast links was not measured.

**Attempt to break it.** An independent review reran the reproduction, which passed. It then put one datanode of three behind a
slow link, and found that clients now waited for that one: see
[one-slow-link-holds-up-clients](one-slow-link-holds-up-clients.md).

**Found by.** The independent reviews of `e9bd3a6`.
