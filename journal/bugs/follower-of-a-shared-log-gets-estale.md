# A follower of a log gets `ESTALE` when its own mount and another both append

**Showed.** Programs on two mounts only appended to a log, and others only read it. A reader on either mount got `ESTALE`, every time. The log itself was right.

**Cause.** A mount's readers and appenders share one node. The kernel puts an append at the end that it knows, and readers see it there at once. If another mount's append commits first, this one
lands later in the file. The node's readers have then seen bytes where the file does not have them, and can only be stopped. The guide says so.

**At first.** There was no fix. It needs readers and appenders on different nodes, so that readers see only what has committed. These smaller changes were thought through, and do not work:

| change | why not |
|---|---|
| Let the reader go on, with the lines in another order than the file's | It is a wrong answer for any program that keeps an offset. |
| Commit each append before answering it, and show the true bytes at that offset | The kernel splits a write into requests and does not mark the last, so an append could be torn. |
| Take the file's lease at the first append | The kernel has chosen the offset before it asks, and the node may be behind by then. |

**Fix.** Readers get a node that shows only what has committed, and have their own mount's appends commit when they ask for the size. See [the design](../live-inode.md).

**Test.** `mount::followers::they_read_the_log_as_it_is_saved_though_both_mounts_append`.

**Found by.** An independent test of shared logs.
