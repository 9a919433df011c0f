# Full namenodes made others wait 20 s to be refused

**Showed.** Once one user had taken a share of [the last room](one-user-fills-the-namenodes-for-all.md), each refusal of anybody else took 20 s, long after all was flushed.

**Cause.** A commit waited for a flush whenever another user had taken more, however long ago.

**Fix.** It waits only until 10 s after that user last took any. Members flush every 5 s, and are measured every second.

**Test.** `nobody_waits_for_what_another_took_long_ago`.

**Found by.** An independent test of the fixes to the namenodes.
