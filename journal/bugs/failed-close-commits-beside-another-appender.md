# The writes of a failed `close` commit later beside another appender (open)

**Showed.** A program appended its record again after `EIO`, and had it twice.

**Cause.** Writes are given up only when the node has no other writer, since a layer mixes all their writes.

**Why it is open.** To give the layer up would lose the other's accepted writes. A fix must record whose each byte is, and take some out of a layer whose commit may be in doubt. It was not tried.

**Test.** `bugs/open/failed-close-commits-beside-another-appender`.

**Found by.** An independent test of the clients.
