# One connection could fill a relay's memory with routed answers

**Showed.** A reader sent 100 routed reads of 4 MiB and took no answers. All waited for the same pieces, and then all 400 MiB of answers were made. A server stops reading requests only once answers are queued,
and a connection may have 16,384 requests waiting. Plain reads are bounded by the store's limit on what is wanted from the disk.

**Fix.** A routed read first waits for room among its connection's 128 MiB, and keeps that until its answer has been sent.

**Test.** `a_reader_that_takes_no_answers_has_only_so_many_made`.

**Found by.** [An independent review](../reviews/routes-0.8.0.md), before the release of routes.
