# The writes of a failed `close` commit later beside another appender (open)

**Showed.** A program appended its record again after `EIO`, and had it twice.

**Cause.** Writes are given up only when the node has no other writer, since a layer mixes all their writes.

**Fixed in part.** A layer records whose each append is. A failed `close` ends the commit that is under way, and once that is known to have aborted its appends are taken out (`withdrawing.rs`).

**Cost.** Readers of that node get `ESTALE`, as when an append lands elsewhere.

**Why the rest is open.** The node is then no version of the file, which would cost a writer in place its accepted writes.

**Test.** `mount::losses::appends_whose_close_has_failed_are_given_up_and_those_of_others_are_not`, and `bugs/open/failed-close-commits-beside-another-appender` for the rest.

**Found by.** An independent test of the clients.
