# A run that was given up still submitted and cancelled scripts

**Showed.** With `PACTFS_SCRIPT` unset, such a run cancelled the next stage of its successor, and submitted its own.

**Cause.** [The fence](given-up-run-imports-over-its-successor.md) left out Slurm's commands with a key of their own.

**Fix.** They too ask first whether the run lasts.

**Cost.** One more request for each.

**Test.** `what_a_script_does_with_its_submitters_key_ends_with_its_run`.

**Found by.** An independent test of the fixes to batch scripts.
