# A save that was only a precaution failed a job

**Showed.** A job's reduces took over 30 s, so its maps' output was to be saved. A quota refused that, and the job failed, though every worker still had the output.

**Cause.** Any failure to save struck the holder off.

**Fix.** The scheduler remembers why it asked. A precaution that fails loses nothing, and is tried again after two minutes. A detour round a slow holder that finds no room is tried for a minute, while the reduce goes on waiting for the holder. Only a save that the job needs fails at once.

**Cost.** A rotten run is found when a reduce asks for it, and no longer by a precaution.

**Test.** `a_precaution_that_fails_loses_no_run_and_is_not_repeated_at_once` and `a_slow_holder_that_finds_no_room_for_a_detour_is_waited_for_but_not_for_ever`. Both failed before.

**Found by.** An independent test of jobs.
