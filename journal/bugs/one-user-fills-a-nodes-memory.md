# One user could make any node as large as he liked

**Showed.** 48 connections, each with a frame that never ended, took the coordinator past 2 GiB.

**Cause.** Memory was bounded for each connection, and a user may open any number.

**Fix.** At each port, an ordinary user's connections, arriving frames and unread answers share 1 GiB, and his unanswered requests share
another. The connection that would pass either is closed. See `net/shares.rs`.

**Test.** `a_users_connections_share_a_bound_on_memory` tries frames, and then requests. Its first half was seen to fail without the fix.
The reproduction now exits 0.

**Cost.** A user who really has that much under way at one node sees connections break, and retries. The bound is for each user, so several
together can still take more than a machine has.

**Attempt to break it.** An independent review reran the reproduction, and found [requests that the scheduler
multiplied](scheduler-multiplies-huge-requests.md). That is fixed. Requests that wait [take about half as much again as they count for](waiting-requests-fill-the-coordinator.md).

**Found by.** The independent reviews of `e9bd3a6`.
