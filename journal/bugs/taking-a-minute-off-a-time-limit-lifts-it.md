# Taking a minute off a time limit lifted it

**Showed.** `scontrol update TimeLimit-=1` made a limit `UNLIMITED`.

**Cause.** It was rewritten as `-1`, which elsewhere means no limit.

**Fix.** In an update a leading minus always subtracts.

**Cost.** `TimeLimit=-1` subtracts too.

**Test.** `a_script_that_could_never_start_or_would_not_be_atomic_is_refused_and_a_minute_comes_off_a_limit` has this case among others. It failed before, and so did the reproduction.

**Found by.** An independent test of batch scripts.
