# Removed files filled XFS disks

**Showed.** After 60 files of 20 MiB had been stored and removed, the disks were full and `df` showed nothing used.

**Cause.** A streamed copy reserves a whole block's place. XFS allocates ahead of a growing file, into the part of that place which the copy never uses, and only the used part was ever punched.

**Fix.** The rest is punched when the copy is finished.

**Cost.** One call for each streamed copy that ends short.

**Test.** `a_streamed_copy_gives_back_what_the_filesystem_allocated_beyond_its_end`, which failed before. It writes in XFS's place; the reproduction used real XFS.

**Found by.** An independent test of blocks and datanodes.
