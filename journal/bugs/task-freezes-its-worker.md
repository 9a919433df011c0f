# A task could freeze its worker by passing it sockets

**Showed.** It passed sockets that linger along with bytes on `$PACTFS_TXN`. The worker ran nothing more for anybody, even after the job was
cancelled.

**Cause.** Reading past a descriptor closes it, and so does closing the socket that it waits in. That close blocked a thread of the runtime.

**Fix.** The owner of a transaction peeks before it reads, and hangs up on a participant that passes a descriptor. Whatever is unread, in
connections that were never accepted too, is discarded by a thread of its own.

**Test.** `a_socket_that_a_participant_passes_does_not_hold_up_the_owner` was seen to fail without the fix. The reproduction now exits 0.

**Cost.** Each read from a participant is a peek and a read, of at most 64 KiB; that was not measured. Each socket that lingers keeps a
sleeping thread, and nothing bounds their number.

**Attempt to break it.** An independent review reran the reproduction, and [ended the threads that piled
up](lingering-sockets-pile-up-threads.md).

**Found by.** The independent reviews of `e9bd3a6`.
