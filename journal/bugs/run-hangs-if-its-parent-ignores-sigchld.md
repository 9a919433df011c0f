# `pactfs run` can hang if its parent ignores `SIGCHLD`

**Showed.** `env --ignore-signal=CHLD pactfs run -- true` never ended, about one time in four on a busy machine.

**Cause.** By reading: the setting is inherited, and `RunningCommand::wait` sets its handler only after the spawn. The kernel has reaped a quick command by then, so its status never comes.

**Fix.** It sets its handler before it starts the command.

**Test.** `run::it_stops_ignoring_its_childrens_ends_before_it_starts_its_command`, which fails without the fix.

**Cost.** None.

**Found by.** An independent test of the clients.
