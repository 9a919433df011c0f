# A job is called up to date though a name that it listed has gone (open)

**Showed.** A job published into the folder that its reduce listed with `pactfs ls`. A file came there after the submission, was listed, and was removed.
`job run` said that nothing had changed.

**Cause.** A task's record has one digest for a whole listing, from which the job's own names cannot be taken out. So a folder that the job writes in
is compared with how it was when the input was fixed, and not with what the task saw. Listings through `data` are of that moment, and so are right.

**Fix.** None has been tried. The digest is a sum over names, so the scheduler could check that what a task saw is the pinned listing plus some of the
job's own names.

**Test.** `bugs/open/passing-name-in-listed-folder-is-missed`.

**Cost.** None.

**Attempt to break it.** None yet.
