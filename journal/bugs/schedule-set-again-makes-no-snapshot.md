# Setting the schedule that `init` had made gave no snapshot

**Showed.** `snapshot schedule set hourly --every 1h --keep 24` exited 0 with no snapshot.

**Cause.** A schedule that kept its period kept its time too, though that of `init` begins with no snapshot.

**Fix.** A schedule keeps its time only if that is on a multiple of its period, which `init`'s is not. Making every `set` due would let a repeated command push out all older snapshots.

**Test.** `setting_the_first_schedule_makes_it_due_but_setting_it_again_does_not`.

**Found by.** An independent test of the fixes to blocks, coding and snapshots.
