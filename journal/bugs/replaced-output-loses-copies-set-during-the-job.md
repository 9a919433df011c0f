# A replaced output loses copies that were set while its job ran (open)

**Showed.** An output was given five copies while the job that replaces it was running. The new output had three, and nothing said so. A coding policy is dropped likewise.

**Cause.** The number of copies and the coding are read only in the rehearsal of publication, when the job's input is fixed. Publication reads the old output's mode and group again, but not those.

**Fix.** None has been tried. Publication would have to compare them, and first raise the unpublished tree's if they have changed.

**Test.** [A script](../../bugs/open/replaced-output-loses-copies-set-during-the-job).

**Found by.** An independent test of the core and of jobs.
