# A namenode never fetches a batch that takes over 30 s to cross its link

**Showed.** A namenode behind a link of 1 Mbit/s had missed one commit of 4.2 MB. After 65 s it had been sent 8.1 MB, and still lacked it. A commit of 1 MB did arrive, though 3.4 MB had been sent by then.

**Cause.** By reading, `fetch_timeout` in `replica/src/catch_up.rs` takes no account of progress, and a repeated request has its whole answer sent again.

**Fix.** A call is not given up while its answer is arriving, whatever the time or the heartbeats say (`replica/call.rs`). A large answer that has gone out is not sent again (`replica/peers.rs`). In the first case the commit then arrived, with 6.8 MB sent, heartbeats included.

**Test.** `a_batch_that_outlasts_the_timeout_on_a_slow_link_is_fetched_and_sent_once` in `replica/tests/cluster.rs`.

**Later.** That test failed once under load, with two copies sent. If an answer took over 200 ms to prepare, a repeat was already waiting, and was read before the writer had moved any of the first copy. The answer is now flushed at once. With 32 copies of the test on two cores, 16 of 64 runs failed before, and 0 of 64 after.

**Cost.** If a source stops in the middle of a slow answer, another is tried only after 15 s.

**Found by.** [A review](../reviews/testers.md), by reading.
