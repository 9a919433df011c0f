# A client with no processor time gave up on a healthy coordinator

**Showed.** `verify/crowd --night --nodes 100 --seed 30481874` failed when it was confined to two or three cores.

**Cause.** Its timeouts ran out on answers that it had not yet read. Some loops noticed their own late timers, and others did not.

**Fix.** The process notes when any timer fires half a second late, and gives nothing up until 10 s after the last such time. That replaces the retry loop's own rule. This is carried over from [the unreleased work](../unreleased-work.md).

**Test.** `a_caller_that_had_no_processor_time_does_not_give_up_on_a_healthy_coordinator` failed without the fix, and passes with it. The crowd was not run again.

**Cost.** A process that has been paused or starved may outstay its `--timeout`: by 10 s after a hold-up, and if hold-ups go on by ten times
the timeout, up to five minutes. That holds for each wait, and a command that fails may make a few short ones afterwards.

**Attempt to break it.** An independent review stopped a command for 1.6 s in every 9, with every namenode down. It found a new bug:
[paused-command-outstays-timeout](paused-command-outstays-timeout.md). By reading, no lease or fence rests on a postponed deadline. The
simulator never notes a hold-up, and so does not exercise this.

**Found by.** The project's own tests.
