# `run --mount` showed a command's write as old

**Showed.** `make` called a target up to date after `pactfs put` had replaced its source.

**Cause.** Until the commit, a change had the time at which the transaction began.

**Fix.** It has the time of its request, by the coordinator's clock.

**Cost.** None.

**Test.** `mount::times::a_commands_write_is_newer_than_what_the_transaction_built_before_it`, which failed before.

**Found by.** An independent test of the mount.
