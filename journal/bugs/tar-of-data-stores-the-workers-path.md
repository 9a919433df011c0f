# `tar` of `data` stored links to a folder on the worker

**Showed.** A link to `/ref/hg38.fa` was archived as one into a numbered folder of that attempt.

**Cause.** The kernel follows an absolute link from the machine's root, so `data` puts its own folder before the target. It used its private folder even where it was at the site path too.

**Fix.** It uses the site path wherever it is shown there.

**Test.** `the_text_of_a_link_in_data_means_the_same_everywhere`.

**Cost.** A container that follows such a link needs the site path bound, and not only `$PACTFS_DATA`.

**Found by.** An independent test of jobs.
