# Hidden files in a script's home were dropped

**Showed.** A script whose `HOME` had been replaced put files in `~/.local`. It was `COMPLETED`, and they were gone.

**Cause.** [The check of that home](script-saves-in-a-home-that-is-removed.md) took hidden names for programs' settings and caches, and all others for results.

**Fix.** Nothing tells a result from a cache, so all is kept but the run's `TMPDIR`. It is copied to a private folder in the script's folder, or else beside its log, and the script's status says where.
An atomic script's copy is part of its transaction. A script now fails only if no copy can be made, so the test of Apptainer again leaves its image there.
Failing every script that leaves anything was rejected, since most that use Python, Java or Apptainer do.

**Test.** `all_that_a_script_leaves_in_a_temporary_home_is_kept`, `a_script_fails_if_its_home_cannot_be_kept`.

**Cost.** Each run that leaves a cache leaves a folder, which counts towards its user's quota. Such a script fails if it can write neither in its folder nor beside its log, or leaves a name that is not UTF-8. A run's ending has a new field.

**Found by.** An independent test of the fixes to batch scripts.
