# The worker's command that `pactfs init` printed let any task read a superuser's key

**Showed.** With each node started as printed, a user's task read the worker's file, and with it another user's private file.

**Cause.** The command lacked `--task-accounts`, and a worker said nothing without it.

**Fix.** `init` and `node add` print the flag. A worker without it logs a warning as it starts. It still runs, since local clusters need
that.

**Test.** `the_printed_command_of_a_worker_has_accounts` and `a_worker_without_accounts_says_what_that_gives_away`, both seen to fail
without the fix. The reproduction now exits 0.

**Cost.** The printed command needs root.

**Attempt to break it.** An independent review reran the reproduction and read the fix, and found nothing. It tried no variant.

**Found by.** The independent reviews of `e9bd3a6`.
