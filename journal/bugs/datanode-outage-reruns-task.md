# An outage of the datanodes throws away a task that reads by a command (open)

**Showed.** With no datanode for 50 s, a task that ran `pactfs cat`, `get` or `run --mount` was cut short after 30 s, and begun again. Tasks that used `data`, their mount, stdout or `outputs` waited.

**Cause.** An attempt waits without limit for namenodes, but these reads still give up after the worker's `--timeout`.

**Fix.** None has been tried. A read that waits for ever needs a way to tell an outage from a block that is lost.

**Test.** `bugs/open/datanode-outage-reruns-task`.

**Found by.** [An independent tester](../reviews/streams-and-restarts.md) of restarts.
