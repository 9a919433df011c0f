# `export` and `cp --at` split the hard links of what jobs have kept

**Showed.** A job replaced an output in which two names were one file. `export /`, and `cp --at -r` of the kept output, each made two files of them, and exited 0.

**Cause.** A kept name does not count among a file's links, so each showed one. The copy looks for other names only of a file that shows more.

**Fix.** Any file in `/.pactfs/removed` is taken to have other names. One that has a name outside it too is still copied twice.

**Cost.** The copy remembers each such file.

**Test.** `the_hard_links_of_what_a_job_has_kept_are_copied_as_links`, which failed before.

**Found by.** An independent test of the operator's tools.
