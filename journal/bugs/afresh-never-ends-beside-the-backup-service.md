# `create --afresh` never ended beside the service

**Showed.** Each of the service's points made it begin again, and it gave up after 21 tries.

**Cause.** Runs raced, and the first to publish dismissed the rest.

**Fix.** [They take turns](../one-backup-at-a-time.md).

**Cost.** The service makes no point meanwhile.

**Test.** `a_run_is_waited_for_while_it_lives_and_dismissed_once_it_is_silent`, which fails on release 0.4.0.

**Found by.** An independent test of the operator's tools.
