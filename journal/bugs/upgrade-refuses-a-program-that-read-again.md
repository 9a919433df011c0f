# After making a lock on some bytes exclusive, a program cannot overwrite others that it has read again (open)

**Showed.** A program held a shared lock while another mount appended under one. It made its lock exclusive, read the new bytes, and got `ESTALE` when it emptied the file. 0.5.0 ran it.

**Cause.** The guard against [undoing an unseen write](lock-on-one-byte-lets-the-rest-be-reloaded.md) did not know what had been read since the lock was converted.

**Fixed for locks on the whole file.** Beneath those only appends can have come. The conversion drops the pages, and what the same descriptor then reads is guarded no more.

**Cost.** Those pages are fetched again. The kernel reads whole pages, and some ahead, so appends that a program has not looked at can count as read. It then fares as on a disk.

**Tried and undone.** In 568c6bf7 that held for every lock, and for any descriptor's reads. An independent test then read only a header, and undid a command's write to a balance which the kernel had read ahead.

**Why the rest is open.** The kernel asks for the same pages whether a program reads the changed bytes or their neighbours. A lost write is worse than a refused one.

**Test.** `mount::under_locks::a_converted_lock_may_cut_off_appends_that_it_has_read`, and `bugs/open/upgrade-refuses-a-program-that-read-again` for the rest.

**Found by.** An independent test of the mends to the mount.
