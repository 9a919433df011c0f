# The writes of a failed `close` commit later if they are mixed with another's (open)

**Showed.** A program appended its record again after `EIO`, and had it twice.

**Cause.** Writes were given up only when the node had no other writer, since a layer mixes all their writes.

**Fixed in part.** A layer records whose each append is, and whether one descriptor has made all its edits. A failed `close` ends the commit that is under way. Once that is known to have aborted, its appends and its own layers are taken out (`withdrawing.rs`).

**Cost.** The node is then no version of the file. Its readers may get `ESTALE`, as when an append lands elsewhere, and so does a later write in place.

**Why the rest is open.** Another program may have uncommitted writes too, with either's in place. Those were made on top of the failed ones, and may rest on what it has read of them. Or it has a mapping, whose pages hold them: when they were given up there too, an independent test lost that mapping's later stores. Nor are stores given up beside a descriptor that could have made them. To give all up would lose writes that are promised to outlast an outage.

That does not hold for the script's own case, whose other writer cannot read and writes other bytes. To record each patch's editor would part such writes. It was not built.

**Test.** `mount::losses::appends_whose_close_has_failed_are_given_up_and_those_of_others_are_not` and `writes_whose_close_has_failed_are_given_up_beside_any_idle_writer`, and `bugs/open/failed-close-commits-beside-another-appender` for the rest.

**Found by.** An independent test of the clients.
