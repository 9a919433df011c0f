# `RWF_APPEND` after another write overwrote an append

**Showed.** It did so in 10 tries of 10.

**Cause.** The first write moved the node, and the kernel chose the second's offset before it had the new size.

**Fix.** Each descriptor keeps the end that it has missed until its program asks for the size, and every write is checked against that and against the kernel's size.

**Cost.** A program that means to overwrite what another client has appended, from exactly the old end, must call `fstat` or seek to the end first.

**Test.** `mount::like_a_disk::a_write_at_an_old_end_is_refused_whatever_has_moved_the_file_on`, which failed before.

**Found by.** An independent test of the mount.
