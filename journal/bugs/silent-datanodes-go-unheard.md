# Blank namenodes make a second filesystem, if all the datanodes that remember the first are silent

**Showed.** It is open, and is what [an earlier fix](empty-restart-makes-new-filesystem.md) left. The namenodes and two datanodes started on empty folders, the arbiters restarted, and the other two datanodes were paused.
After 3 s an empty filesystem was served. Nothing is deleted: those datanodes refuse it when they wake, and `status` then says so.

**Cause.** A first start waits for only two datanodes, and for 3 s more. If the cluster was set up with none, it waits only for the 3 s.

**Fix.** None. Take a true first start at which those two datanodes are never started. Every process that runs has the same files, and gets the same messages, as here, and it must make a filesystem
(`a_first_start_does_not_wait_for_every_datanode`). So no rule tells the two apart, and a longer wait only moves the limit. Waiting for every datanode would let one dead machine of 500 bar a first start, and would still miss
those added since the namenodes' files were written. Only a command that an operator gives once could settle it, and the way to start a cluster has no such step.

**Test.** `bugs/open/silent-datanodes-go-unheard`.

**Cost.** None.

**Attempt to break it.** None yet.
