# A store with no lock is lost in silence beside a program that locks (open)

**Showed.** One program stored to a mapping without a lock, after another mount had written the file under one. Only `close` reported the loss, and Python ignores that.

**Cause.** An `open` that meets a lock takes no lease, and nor does one with `O_APPEND`. A mapping also gives the lease up once its descriptor has asked for a lock.

**Fixed in part.** A descriptor whose `open` met a lock counts as one that has given way, so its mapping's first touch waits for the lease. If nothing of its version has been read, and the size is the same, it then takes the newest. Otherwise it gets `SIGBUS`.

**Cost.** That touch waits for the lock's holder to stop writing, and gets `SIGBUS` after `--timeout`.

**Why the rest is open.** Programs that rightly take turns may look at their mappings between turns, and a page fault does not say whether it is for a store. See [the options](../mount-rules.md#mappings-and-the-lease). `O_APPEND` was not tried.

**Test.** `mount::late_mappings::one_whose_open_met_a_lock_saves_its_stores_or_gets_sigbus`, and `bugs/open/store-beside-a-lock-is-lost-in-silence` for the rest.

**Found by.** Reading, while its neighbour was fixed.
