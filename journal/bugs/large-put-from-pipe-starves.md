# A large `put` from a pipe starves beside a busy rival (open)

**Showed.** A `put -` of 9,600 blocks failed while another client replaced that name hundreds of times a second. It said so, but the pipe's bytes were gone.

**Cause.** [The coordinator runs it again](large-put-from-pipe-is-not-retried.md) at most eight times, and it is too long to run alone. The client cannot read the pipe twice.

**Fix.** None has been tried. The coordinator's own retries would need a turn.

**Test.** [A script](../../bugs/open/large-put-from-pipe-starves).

**Found by.** An independent test of the clients.
