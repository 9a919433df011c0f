# `pactfs run` hangs if its parent blocks `SIGCHLD`

**Showed.** `env --block-signal=CHLD pactfs run -- sleep 0.3` never ended, and committed nothing.

**Cause.** By reading: every thread inherits the mask, so the handler that `RunningCommand::wait` waits for never runs.

**Fix.** It also unblocks the signal.

**Test.** `run::it_hears_of_its_commands_end_though_its_parent_has_blocked_that_signal`, which fails without the fix.

**Cost.** None.

**Found by.** An independent test of the fix for an ignored `SIGCHLD`.
