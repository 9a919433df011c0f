# Repair over a slow link made hardly a copy

**Showed.** 64 MiB behind a link of 40 Mbit/s were not repaired in 90 s.

**Cause.** Each read had a fixed 5 s, with 32 MiB asked for at once. The keeper also gave a fetch up after 30 s.

**Fix.** A read waits for as long as bytes arrive; see [put-fails-on-slow-link](put-fails-on-slow-link.md). A datanode reports the
fetches that are getting on, and the keeper waits for those.

**Test.** `blocks_are_repaired_though_each_takes_longer_than_a_call_may_be_silent`, in `crates/app/cli/tests/program/slow_links.rs`.
It failed without the fix. The reproduction then passed.

**Cost.** Reports have a new list.

**Attempt to break it.** An independent review reran the reproduction, which passed. By reading, it found a further cost: a fetch
now stays with a slow source though another is fast.

**Found by.** The independent reviews of `e9bd3a6`.
