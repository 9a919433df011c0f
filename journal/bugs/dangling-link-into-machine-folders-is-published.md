# A job published a link to a machine's file that did not exist

**Showed.** A task's output was a link to `/usr/share/no-such-reference.fa`, and the job was published.

**Cause.** A link into a worker's `--machine-folders` is taken to lead to the machine's own file, and nobody looks whether it does.

**Fix.** The worker looks, and its task's record lists the targets that are missing. It knows the links among the `outputs`, and from format 7 the coordinator tells it of those that the transaction has made or copied.
The scheduler still decides, since such a path may lead somewhere in pactfs.

**Test.** `no_link_that_would_dangle_is_published`. The test of a worker that has gone had published a link to nothing, and now makes its target.

**Cost.** A job fails if its output links to a file that only its container has.

**Found by.** An independent reading of the manual.
