# A script completed though its import was refused

**Showed.** A quota refused a script's `pactfs import`. The script went on, and was `COMPLETED`. So was one whose `pactfs cat` had met damage.

**Cause.** The worker heard nothing from clients with a key of their own, nor of a file command's failed reads.

**Fix.** Such a client appends each outage, damage or lack of room that it meets to a file of the run's, which the worker reads at the end. Failed reads of file commands count too.

**Cost.** A program that copes with such an error by itself still has its script fail, or run again.

**Test.** `a_script_that_ignores_a_refused_import_has_not_completed`, `a_script_that_ignores_a_failed_read_has_not_completed`.

**Found by.** An independent test of the fixes to batch scripts.
