# A job is called stale for its own write, if it made that through a link (open)

**Showed.** A task read a file, and rewrote it through a symbolic link to its folder, or through a hard link. `job run` then said that the file had changed, and
asked for `--again`. `e9bd3a6` joins the first job.

**Cause.** A job's own writes are known by the text of their paths.

**Fix.** None has been tried. A task's record could name the files that it wrote by their ids too.

**Test.** `bugs/open/own-write-through-link-makes-job-stale`.

**Cost.** None.

**Attempt to break it.** None yet.
