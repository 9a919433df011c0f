# An idle, writable mapping keeps all other clients from writing its file (open)

**Showed.** A program maps a file shared and writable, and sleeps. Other clients' writes fail at their timeout for as long as it lives. M16 and M36 say that a holder gives way after 10 idle seconds, as it did in 0.4.0.

**Cause.** It is the cost of [a fix for lost stores](mapped-stores-are-lost-in-silence-beside-another-mount.md): the mount cannot refuse a store to a page that is mapped.

**Fix.** None has been tried. [The options](../mount-rules.md#mappings-and-the-lease) were weighed with that fix. Giving way and dropping the pages would turn the holder's next store into `SIGBUS`.

**Test.** [A script](../../bugs/open/idle-mapping-keeps-out-all-writers).

**Found by.** A comparison of the manual with that of 0.4.0.
