# One datanode behind a slow link held up every reader and writer

**Showed.** With one datanode of three behind 400 KB/s, a `cat` or `put` of 24 MiB had not ended after 25 s. Before
[put-fails-on-slow-link](put-fails-on-slow-link.md) was fixed, each took about 1 s.

**Cause.** That fix counted any bytes that crossed as an answer. So a client never turned to another copy, or to a spare.

**Fix.** A client measures how fast bytes cross to each datanode. When a call has gone unanswered for the usual time, and another
datanode is five times as fast or none has just been tried, it asks another as well. The slow call goes on, and a writer with no
spare left waits for it.

**Test.** `a_reader_turns_from_a_slow_link_to_a_fast_one` and `a_writer_turns_from_a_slow_link_to_a_fast_one`, in
`crates/app/cli/tests/program/slow_links.rs`. Without the fix the first failed, and the second in 3 runs of 5; in the others the link
happened to look stalled.

**Cost.** A client whose own link is slow may send or fetch a block once more than it needs, when only one datanode is at work for
it.

**Attempt to break it.** An independent review read the code, and found no way to lose data. A writer takes no new ticket while a
slow put runs. So it still waits for the slow link if its ticket has no spare, or if its put to a fast datanode is given up after
5 s of silence. The writer's test would fail in those cases too.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
