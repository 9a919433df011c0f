# An idle, writable mapping keeps all other clients from writing its file

**Showed.** A program maps a file shared and writable, and sleeps. Other clients' writes fail at their timeout for as long as it lives. M16 and M36 say that a holder gives way after 10 idle seconds, as it did in 0.4.0.

**Cause.** It is the cost of [a fix for lost stores](mapped-stores-are-lost-in-silence-beside-another-mount.md): the mount cannot refuse a store to a page that is mapped.

**At first.** No fix was tried. [The options](../mount-rules.md#mappings-and-the-lease) were weighed with that fix. Giving way and dropping the pages would turn the holder's next store into `SIGBUS`.

**Fix.** A recall writes the pages back and drops them, and the next touch waits for the lease. See [the design](../live-inode.md).

**Test.** `mount::losses::an_idle_mapping_gives_way_and_loses_no_store_even_if_a_child_has_made_it`.

**Found by.** A comparison of the manual with that of 0.4.0.
