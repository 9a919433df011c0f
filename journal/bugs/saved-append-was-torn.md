# A saved file had a torn append (open)

**Showed.** Once in about 20 runs, when two mounts appended to a file that both also mapped.

**Cause.** Not proved. By reading, a move could count as finished between two requests of one append.

**Fix.** A move asks for the kernel's size again if an append has been displaced meanwhile. Ten further runs saved every append whole, which is too few to tell.

**Test.** None. It has not shown since, and we know no way to stop an append at that point.

**Found by.** [An independent review](../reviews/live-inode-0.8.0.md).
