# An atomic script hung on a step's daemon

**Showed.** A step left a daemon that held its stderr. The script stayed `RUNNING` for as long as that lived.

**Cause.** Since [a fix](step-empties-its-jobs-log.md), `srun` leaves a `cat` on a pipe that is still open. The supervisor waited for that, and it for the daemon.

**Fix.** Once only daemons and such relays are left, all count as daemons.

**Cost.** None.

**Test.** `an_atomic_script_does_not_wait_for_a_steps_daemon`.

**Found by.** An independent test of the fixes to batch scripts.
