# A job publishes a link to a machine's file that does not exist (open)

**Showed.** A task's output was a link to `/usr/share/no-such-reference.fa`, and the job was published.

**Cause.** A link into a worker's `--machine-folders` is taken to lead to the machine's own file, and nobody looks whether it does.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/dangling-link-into-machine-folders-is-published).

**Found by.** An independent reading of the manual.
