# In a script, a piped key is refused even by commands that would use it (open)

**Showed.** A script unset `PACTFS_SCRIPT`, set `PACTFS_CLUSTER=/dev/stdin`, and piped a sound key to `pactfs --cluster /dev/stdin mkdir`. That failed with "cannot read". So does `snapshot list` with `PACTFS_SCRIPT` set, though it never uses that. Both worked before [this fix](script-ignores-a-cluster-flag-that-is-no-client-file.md).

**Cause.** `check_typed_cluster` runs for every command, and does not ask whether `PACTFS_SCRIPT` is set.

**Fix.** None yet. The check belongs where `run_link` takes the flag for none. Until then, give only the flag or only the variable.

**Test.** `bugs/open/script-refuses-a-piped-key-that-it-would-use`.

**Found by** an independent test of the fixes to scripts and backups.
