# In a batch script, `pactfs run` did not stop a command that could no longer commit

**Showed.** Another client replaced a file that the command had read. It ran on for 20 s, and lost at the commit.

**Cause.** Nobody watched the transaction, which the worker owns.

**Fix.** `run` has the worker watch it, and asks four times a second. Once it has lost, the command gets `TERM`, and is tried again if `--retries` allows.

**Cost.** Those calls on the run's socket.

**Test.** `run_stops_a_command_that_can_no_longer_commit_and_tries_it_again`, which failed before.

**Found by.** An independent test of the clients.
