# A task could leave its worker any number of sleeping threads

**Showed.** Each lingering socket that a task passed kept a thread and a descriptor of its worker's, for as long as the task liked.

**Cause.** [The fix for a frozen worker](task-freezes-its-worker.md) moved the wait to a thread, and did not end it.

**Fix.** A signal ends a socket's lingering, so that thread is sent `SIGURG` every millisecond until it is done.

**Test.** `the_threads_that_discard_lingering_sockets_end` was seen to fail without the fix.

**Cost.** A process that shares a transaction gets an empty handler for `SIGURG`, unless it has one, when it first hangs up on unread bytes.

**Attempt to break it.** Under a real `pactfs run`, an independent review passed 120 lingering sockets, three in each of 40 messages. Two
seconds later no discarding thread was left, and the transaction took a `mkdir` and committed. A program that blocks or handles `SIGURG` was
not tried.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
