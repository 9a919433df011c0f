# Replacing an output destroyed a file that the new one linked to

**Showed.** A job with `replace = true` carried a result over with `ln -s /bam/s1.bam .`. Publication removed the only copy, published a link to itself, and exited 0.

**Cause.** Links were checked only for leading into the job's and the worker's folders. The old output ends at publication too.

**Fix.** Before it replaces anything, the scheduler lists the new output. If that has links, it tries the publication out in a transaction that it never commits. The job fails if a link's
target exists now, and the link would then lead nowhere. A task's commit cannot tell, since another task may yet make a file of that name.

**Test.** `replacing_an_output_destroys_nothing_that_the_new_one_links_to` failed without the fix. The reproduction now exits 0.

**Cost.** A job that replaces an output lists its new one once. The mistake shows only when all tasks have run. Links outside the output are not checked. A link whose target's name the new output also has leads to the new file.

**Attempt to break it.** An independent tester ran 16 cases of links, and 888 replacing jobs while namenodes and schedulers were killed 19 times; in those runs every harmful job was refused and every sound one published. It found a way round: a link that reaches the old output through another link of the new one, or through `..` after a link, still loses the file ([link-through-link-loses-replaced-file](link-through-link-loses-replaced-file.md)).

**Found by.** An independent tester of jobs.
