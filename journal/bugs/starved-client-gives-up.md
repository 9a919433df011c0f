# A client with no processor time gave up on a healthy coordinator

**Showed.** `scripts/crowd --night --nodes 100 --seed 30481874` failed when it was confined to two or three cores.

**Cause.** Its timeouts ran out on answers that it had not yet read. Some loops noticed their own late timers, and others did not.

**Fix.** The process notes when any timer fires half a second late, and gives nothing up until 10 s after the last such time. That replaces the retry loop's own rule. This is carried over from [the unreleased work](../unreleased-work.md).

**Test.** `a_caller_that_had_no_processor_time_does_not_give_up_on_a_healthy_coordinator` failed without the fix, and passes with it. The crowd was not run again.

**Cost.** A process that has been paused or starved may outstay its `--timeout`: by 10 s after a hold-up, and by five minutes at most if hold-ups go on.

**Attempt to break it.** None yet.
