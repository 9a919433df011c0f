# Under a task account, a script's `--cluster` was refused though it named the submitter's own file

**Showed.** A script that was submitted with `--export=NONE` gave `--cluster` the very path with which it had been submitted, and its commands failed.

**Cause.** Only the name that the script had inherited was excused, and a task account cannot read a key.

**Fix.** `sbatch` passes on the absolute name of its own file, whatever `--export` says.

**Cost.** None.

**Test.** `the_cluster_flag_may_name_the_submitters_file_or_a_piped_key` has this case and its sibling. It failed before, and so did the reproduction.

**Found by.** An independent test of the fixes to scripts and backups.
