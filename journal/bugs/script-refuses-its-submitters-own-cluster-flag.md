# Under a task account, a script's `--cluster` is refused though it names the submitter's own file (open)

**Showed.** A script that was submitted with `--export=NONE` set `PACTFS_CLUSTER` to the very path with which it was submitted, and passed that to `--cluster`. Its commands failed with `Permission denied`. So they did if it was submitted with a relative name of that file.

**Cause.** `check_typed_cluster` excuses only the name that the script inherited, and a task account cannot read a key.

**Fix.** None yet. `sbatch` could pass on the absolute name of its own file, whatever `--export` says. Until then, leave out the flag.

**Test.** `bugs/open/script-refuses-its-submitters-own-cluster-flag`.

**Found by** an independent test of the fixes to scripts and backups.
