# Replacing an output destroys a file that the new one reaches by `..` after a link (open)

**Showed.** A task made `previous -> ../bam` and `s1.bam -> previous/../bam/s1.bam`. Publication removed the only copy, and the job exited 0.

**Cause.** [The check](relative-link-through-link-loses-replaced-file.md) takes each `..` to undo the name before it, even a link's.

**Fix.** None has been tried. It could follow the target name by name.

**Test.** `bugs/open/dotdot-after-link-loses-replaced-file` exits 1.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** An independent tester of the fix before it.
