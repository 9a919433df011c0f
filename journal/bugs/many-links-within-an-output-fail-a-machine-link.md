# Many absolute links within an output fail a sound link to the machine (open)

**Showed.** A job whose output lay below `/usr` in pactfs left 1,000 absolute links to its own files, and one to `/usr/bin/env`. It was not published, since the last "would lead nowhere".

**Cause.** `absolute_target` has the machine asked for targets within the output too. It lacks them, they pass 32 KiB, and `missing_targets` then says that all are missing.

**Fix.** None was tried. Targets that are among the entries could be left out.

**Test.** [A script](../../bugs/open/many-links-within-an-output-fail-a-machine-link).

**Found by.** An independent test of the fixes to links among outputs.
