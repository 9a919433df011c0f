# Under `run`, a command ignored the cluster and user that it was given

**Showed.** `pactfs --cluster scratch.toml rm -r /data` removed `/data` from the cluster of the `run`, and exited 0.

**Cause.** File commands, `batch` and the courier joined whenever `PACTFS_TXN` was set, without looking at the file that was named.

**Fix.** `run` and workers also set `PACTFS_TXN_CLUSTER`, which names the owner's file and is empty in a task. `check_joinable` refuses a
file, named by flag or by `PACTFS_CLUSTER`, unless it has that path or the same content. A courier leaves such a command to the whole
program.

**Test.** `a_command_that_names_another_file_does_not_join` and `a_task_that_names_a_cluster_or_makes_a_snapshot_is_refused` fail on the
program from before the fix. The reproduction now exits 0.

**Cost.** One more variable. A task that names any cluster file is now refused, unless it unsets `PACTFS_TXN`.

**Attempt to break it.** An independent review reran the reproduction, and tried a `run` as another user inside a `run`, and a cluster file
that is a pipe. Both behave. The check is of files, and is no barrier: a script that rewrites the owner's file, or drops
`PACTFS_TXN_CLUSTER` but keeps `PACTFS_TXN`, joins as the owner whatever `PACTFS_CLUSTER` then names.

**Found by.** The independent reviews of `e9bd3a6`.
