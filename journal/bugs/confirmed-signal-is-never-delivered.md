# A signal that `scancel` had confirmed was never delivered

**Showed.** `scancel -s USR1` exited 0 while the script's worker was cut off, or away across a takeover. The script never got it.

**Cause.** The order lived only in the worker's present enrolment.

**Fix.** From format 7 a run's record keeps its last 64 signals, each with the nonce of its request. They are sent again whenever its worker enrols, and the worker delivers each once.

**Test.** `a_signal_reaches_its_script_once_though_its_worker_was_away_across_a_takeover`.

**Cost.** Up to 1 KiB for a running script that has been signalled.

**Found by.** An independent test of jobs and batch scripts, on 0.6.0.
