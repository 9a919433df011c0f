# A namenode never fetches a batch that takes over 30 s to cross its link (open)

**Showed.** A namenode behind a link of 1 Mbit/s had missed one commit of 4.2 MB. After 65 s it had been sent 8.1 MB, and still lacked it. A commit of 1 MB did arrive, though 3.4 MB had been sent by then.

**Cause.** By reading, `fetch_timeout` in `replica/src/catch_up.rs` takes no account of progress, and a repeated request has its whole answer sent again.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/slow-link-never-catches-up).

**Found by.** [A review](../reviews/testers.md), by reading.
