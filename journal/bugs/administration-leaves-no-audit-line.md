# Some of an administrator's changes left no line in the audit log

**Showed.** A `user set` that was in flight when its coordinator was deposed was committed by the successor, with no line and no gap. `admin drain-worker` and `undrain-worker` never left one.

**Cause.** Administration was recorded only with a good answer. A worker's drain is a scheduler's commit, and those were all left out.

**Fix.** A request that a coordinator has begun, and whose caller hangs up or hears that it is deposed, is recorded as `in_doubt`. Changes to the schedulers' records of drained workers are recorded.

**Test.** `an_administrators_order_that_got_no_answer_is_in_doubt` and `draining_a_worker_is_recorded`.

**Found by.** An independent test of the core.
