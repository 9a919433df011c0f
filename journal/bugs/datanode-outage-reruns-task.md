# An outage of the datanodes throws away a task that reads by a command

**Showed.** With no datanode for 50 s, a task that ran `pactfs cat`, `get` or `run --mount` was cut short after 30 s, and begun again. Tasks that used `data`, their mount, stdout or `outputs` waited.

**Cause.** An attempt waited without limit for namenodes, but its reads gave up after the worker's `--timeout`.

**Fix.** The coordinator already says which of a block's datanodes it takes to be down. An attempt's timeout does not run while every copy that may be good is on one of those.
A datanode that reports but cannot be reached still ends the attempt, since another worker may do better. One that comes back without the block fails the read at once.
Writes already waited, for their tickets. A block that is not committed yet is not waited for while two datanodes serve, since it can be made again.

**Test.** `jobs/outages.rs`. `a_read_that_fails_is_neither_published_nor_held_against_the_task` made its read fail by killing the datanodes, which is now a wait. It starts them again
at an address that does not answer, and asserts the same.

**Found by.** [An independent tester](../reviews/streams-and-restarts.md) of restarts.
