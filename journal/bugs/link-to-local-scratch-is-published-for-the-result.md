# A link to nothing was published in place of a result

**Showed.** A task left a link to a file on its machine's scratch disk, or to a file that it then renamed. The job published with exit 0.

**Cause.** The worker refused only some links, and publication only those into an output that it replaced.

**Fix.** Publication is rehearsed for every output that has links, and fails if any would dangle. A link may lead to `/dev/null`, into its worker's `--machine-folders`, or to a file which that machine had before the job. Each task's record lists those.

At first workers told their folders when they enrolled. An independent test found that a sound job then failed after a takeover, and that a relative link under pactfs's own `/lib` was excused.

**Test.** `no_link_that_would_dangle_is_published`.

**Cost.** Each output is listed once before it is published. A job that copies a tree with a dangling link now fails, and only when all its tasks have run, since any of them might make the target.

**Found by.** An independent test of jobs.
