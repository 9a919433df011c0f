# Replacing an output destroyed a file that the new one reached through two relative links

**Showed.** A task ran `ln -s ../bam previous; ln -s previous/s1.bam .`. Publication removed the only copy, and the job exited 0.

**Cause.** [The fix before](link-through-link-loses-replaced-file.md) follows a link from where it lies unpublished, and from there a relative one leads nowhere.

**Fix.** For a link that would lead nowhere, the new output's links on its way are followed from where they are going, and what they then name is looked up in the old one.

**Test.** `nor_what_it_reaches_through_a_relative_link_of_its_own` failed without the fix. The reproduction now exits 0.

**Cost.** A few more questions for each link that would dangle within the output.

**Attempt to break it.** An independent tester ran eight replacing jobs that reached the old output through relative links, and three with harmless links (sound, dangling and looping), which all published. Seven of the eight failed and kept the old output. One with `..` after a link (`previous/../bam/s1.bam`) still lost the file, as it did before the fix ([dotdot-after-link-loses-replaced-file](dotdot-after-link-loses-replaced-file.md)).

**Found by.** An independent tester of the fix before it.
