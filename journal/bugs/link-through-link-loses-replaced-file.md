# Replacing an output destroyed a file that the new one reached through two links

**Showed.** A task ran `ln -s /bam previous; ln -s previous/s1.bam .`. Publication removed the only copy, and the job exited 0.

**Cause.** [The check](link-into-replaced-output-loses-file.md) looks a relative target up below the old output, where the first link is not.

**Fix.** Open. Also counting a link as sound if it leads somewhere before publication should mend it.

**Test.** `bugs/open/link-through-link-loses-replaced-file` is expected to fail.

**Cost.** None.

**Attempt to break it.** None yet.

**Found by.** An independent tester of recent fixes.
