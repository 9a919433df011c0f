# A look that climbs out of a missing folder is forgotten (open)

**Showed.** A task looked for `/results/../exclude` while `/results` was missing. Publication made that folder, somebody made `/exclude`, and the job stayed up to date.

**Cause.** The kernel stops at the missing name, and never tells a filesystem the rest of the path. [All below that name counts](file-missed-beside-the-output-is-forgotten.md), but `..` can lead anywhere.

**Why it is open.** The worker gets the very same requests for `/results/x`. So the only safe rule is that any change anywhere outdates every job which missed a folder and then made it. That costs each such job one rerun, whose record is then exact, since the folder exists. It has not been tried.

**Test.** `bugs/open/read-that-climbs-out-of-a-missing-folder-is-forgotten`.

**Found by.** An independent test of jobs.
