# A large `put` from a pipe starved beside a busy rival

**Showed.** A `put -` of 9,600 blocks failed while another client replaced that name hundreds of times a second. It said so, but the pipe's bytes were gone.

**Cause.** [The coordinator runs it again](large-put-from-pipe-is-not-retried.md) at most eight times, and it is too long to run alone. The client cannot read the pipe twice.

**Fix.** After three losses the coordinator's own retry of a long transaction takes a turn, as a client's does.

**Cost.** Its rivals wait for that turn.

By reading, many long rivals may still starve, since a transaction gets no turn after 2 s in the queue. The test raises that limit.

**Test.** `so_do_those_that_are_too_long_to_run_alone`.

**Found by.** An independent test of the clients.
