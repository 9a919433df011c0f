# Replacing an output destroyed a file that the new one reached through two links

**Showed.** A task ran `ln -s /bam previous; ln -s previous/s1.bam .`. Publication removed the only copy, and the job exited 0.

**Cause.** [The check](link-into-replaced-output-loses-file.md) looks a relative target up below the old output, where the first link is not.

**Fix.** A link also counts as sound before publication if it leads somewhere from where it lies.

**Test.** `replacing_an_output_destroys_nothing_through_two_links`.

**Cost.** One more look for each link.

**Attempt to break it.** An independent tester still lost the only copy when the first link is relative, `previous -> ../bam` ([relative-link-through-link-loses-replaced-file](relative-link-through-link-loses-replaced-file.md)). Three sets of harmless links were published over an old output, and none was refused.

**Found by.** An independent tester of recent fixes.
