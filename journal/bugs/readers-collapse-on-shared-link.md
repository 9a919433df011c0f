# Readers that shared a link all failed

**Showed.** Ten `cat`s on 200 Mbit/s said that no copy could be reached, while the link ran flat out.

**Cause.** Each read had a fixed 5 s, and was asked for again while its late answer still filled the link.

**Fix.** A read waits for as long as bytes arrive on its connection; see [put-fails-on-slow-link](put-fails-on-slow-link.md).

**Test.** `blocks_are_read_though_each_takes_longer_than_a_call_may_be_silent`, in `crates/app/cli/tests/program/slow_links.rs`. It
failed without the fix. The reproduction then passed.

**Cost.** As in [put-fails-on-slow-link](put-fails-on-slow-link.md).

**Attempt to break it.** An independent review reran the reproduction, which passed. It then put one datanode of three behind a
slow link, and found that clients now waited for that one: see
[one-slow-link-holds-up-clients](one-slow-link-holds-up-clients.md).

**Found by.** The independent reviews of `e9bd3a6`.
