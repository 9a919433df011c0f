# In a batch script, `pactfs run` does not stop a command that can no longer commit (open)

**Showed.** Another client replaced a file that the command had read, after it had written. It ran on for its whole 20 s, and lost at the commit. Outside a script it gets `TERM` within two seconds.

**Cause.** Neither `run_in_script` nor the worker's `Caller::begin` watches the transaction, and `run_in_script` waits only for its command.

**Fix.** None yet. The worker should watch it, and `run` should stop its command when it ends.

**Test.** [A script](../../bugs/open/scripts-run-is-not-stopped-early), which is expected to fail.

**Found by.** An independent test of the clients.
