# A job published a dangling link if its output lay below a machine's folder

**Showed.** A job's output was `/usr/local/pipeline/tool`, and its task left a link to a missing file there by its absolute path. It was published. No release has this.

**Cause.** Since [an earlier fix](dangling-link-among-one-tasks-outputs-is-published.md) the worker did not look for a target within the output, so did not list it as missing. The scheduler took it for the machine's.

**Fix.** If a link does not lead out of the output, the worker looks for its first absolute target, as it did before that fix.

**Test.** `no_link_is_published_that_dangles_within_an_output_below_a_machines_folder`.

**Found by.** An independent test of the fixes to jobs and batch scripts.
