# One task's full scratch disk failed another user's job

**Showed.** A job's maps had printed more than its user's quota, which is fine while that lies on the workers. Another user's task met a full scratch disk. A minute later the first job failed on its quota.

**Cause.** To [give way](held-runs-fill-scratch-and-fail-tasks.md), the worker asked for the saving as a detour does, again and again. The scheduler strikes off a holder that has found no room for six detours.
The worker also left new runs less of its disk, though none had given way. No release had this.

**Fix.** A worker stops asking once a job's runs have been refused room, and keeps more of its disk for tasks only once runs have given way.

**Cost.** Such a job's runs then stay on that disk until they are saved for another reason, even if room has been made.

**Test.** `maps_output_that_a_quota_keeps_from_giving_way_is_not_lost`, which failed before.

**Found by.** An independent test of the fixes to the core.
