# A writer waited for a slow link though a fast datanode had come back

**Showed.** One datanode of three was behind a slow link, and another was down as a `put` began. That one came back at once, but all 60 MiB went over the slow link.

**Cause.** A writer [took no new ticket](one-slow-link-holds-up-clients.md) while a slow put was running.

**Fix.** It goes on waiting for the slow put, and meanwhile asks for new tickets, at gaps that double up to a minute. They do not count toward any limit, and a failure to get one is ignored.

**Test.** `a_writer_turns_from_a_slow_link_to_a_datanode_that_comes_back`, in `crates/app/cli/tests/program/slow_links.rs`. It failed without the fix.

**Cost.** A few more requests for each block that is held up so, and a few parts sent in vain to a datanode that keeps refusing them.

**Attempt to break it.** An independent review read the change, and reran its test and the reproductions for slow links. It found nothing.

**Found by.** Not recorded. It was met while other bugs were being fixed.
