# A late attempt's record is lost if the scheduler restarts again at once (open)

**Showed.** A worker reached a new scheduler after its job had ended, and that scheduler was restarted within half a second. The attempt and its stderr were gone, though the worker lived.

**Cause.** The worker is told to drop [a late line](late-worker-loses-its-attempts-lines.md) before that has been saved.

**Fix.** None has been tried. The worker should keep it until then, as it does other lines.

**Test.** [A script](../../bugs/open/late-lines-are-lost-at-a-second-takeover).

**Found by.** An independent test of the fixes to jobs and batch scripts.
