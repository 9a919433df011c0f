# Replacing an output destroys a file that is linked to from a folder that cannot be listed (open)

**Showed.** A task linked to a file of the old output from a folder of mode 311. Publication removed the only copy, and the job exited 0.

**Cause.** [The check of links](link-into-replaced-output-loses-file.md) lists the new output as the submitter, and passes over a folder that it may not list. It never sees links outside the output.

**Fix.** None has been tried. The job could fail at such a folder, or the check could list it with other rights.

**Test.** `bugs/open/unlistable-link-loses-replaced-file`. It does not try links outside the output.

**Cost.** None.

**Attempt to break it.** None yet.

**Found by.** A reading of what earlier fixes had left.
