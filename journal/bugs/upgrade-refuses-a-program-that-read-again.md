# After making its lock exclusive, a program cannot overwrite new bytes that it has read (open)

**Showed.** A program held a shared lock while another mount appended under one. It made its lock exclusive, read the new bytes, and got `ESTALE` when it emptied the file. 0.5.0 ran it.

**Cause.** The guard against [undoing an unseen write](lock-on-one-byte-lets-the-rest-be-reloaded.md) does not know what has been read since the lock was converted.

**Fix.** None. That guard is kept, since a lost write is worse than a refused one.

**Tried and undone.** In 568c6bf7 a conversion dropped the pages, and what the kernel then read was guarded no more. An independent test read only a header, and undid a command's write to a balance which the kernel had read ahead.
947b3609 narrowed that to locks on the whole file, beneath which only appends can come, and to reads by the same descriptor. A second test read a spool's 3-byte header and cut the file, and a confirmed append was gone unseen.
The kernel asks for the same pages whether a program reads the new bytes or their neighbours, so the mount cannot tell what has been read again.

**Test.** [A script](../../bugs/open/upgrade-refuses-a-program-that-read-again). `mount::under_locks::a_converted_lock_undoes_nothing_that_only_the_kernel_has_read_again` guards against what was tried.

**Found by.** An independent test of the mends to the mount.
