# After making its lock exclusive, a program cannot overwrite new bytes that it has read

**Showed.** A program held a shared lock while another mount appended under one. It made its lock exclusive, read the new bytes, and got `ESTALE` when it emptied the file. 0.5.0 ran it.

**Cause.** The guard against [undoing an unseen write](lock-on-one-byte-lets-the-rest-be-reloaded.md) does not know what has been read since the lock was converted.

**At first.** There was no fix. That guard is kept, since a lost write is worse than a refused one.

**Tried and undone.** In 568c6bf7 a conversion dropped the pages, and what the kernel then read was guarded no more. An independent test read only a header, and undid a command's write to a balance which the kernel had read ahead.
947b3609 narrowed that to locks on the whole file, beneath which only appends can come, and to reads by the same descriptor. A second test read a spool's 3-byte header and cut the file, and a confirmed append was gone unseen.
The kernel asks for the same pages whether a program reads the new bytes or their neighbours, so the mount cannot tell what has been read again.

**Fix.** The guard is gone. It refused sound programs to protect ones that lose the same write on a disk. See [the design](../live-inode.md).

**Test.** `mount::under_locks::a_converted_lock_shows_what_was_written_beneath_it_and_lets_that_be_overwritten`.

**Found by.** An independent test of the mends to the mount.
