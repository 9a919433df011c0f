# A run that was given up imported over its successor

**Showed.** A paused worker's run reached its `pactfs import` after the next run had completed, and replaced that one's results.

**Cause.** Only the mount and the file commands went through the worker. Other commands and the libraries used the submitter's key, which knows of no run.

**Fix.** The worker puts the run's warrant in `PACTFS_RUN`. Any client of that user and cluster shows it with each transaction, and the coordinator checks it as it sequences the commit. A request that is no transaction, such as `job submit`, asks just before whether the run lasts. Refusing those commands in scripts was the other way, and would have broken every script that uses a library.

**Cost.** One more request before a job is submitted from a script. A library of release 0.4.0 does not read the variable.

**Test.** `what_a_script_does_with_its_submitters_key_ends_with_its_run`.

**Found by.** An independent test of batch scripts.
