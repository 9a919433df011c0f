# A corrected line of `job logs` loses its stderr for good (open)

**Showed.** A job fell back after a worker's death, and the datanodes were paused while it published. `job logs` had shown the stderr of both of the map's attempts. After the datanodes were back it said of both that this "cannot be read from the datanodes now". Publication also came 10 s later.

**Cause.** It came with [an earlier fix](job-logs-calls-revoked-attempts-committed.md). `saved_lines` puts that remark in the place of stderr that it cannot read, and `correct_lines` saves it in a line that outranks the stored one.

**Fix.** None has been tried. Readers could keep the stderr of the line that a correction replaces.

**Test.** [A script](../../bugs/open/corrected-line-loses-its-stderr).

**Found by.** An independent test of the fixes to jobs.
