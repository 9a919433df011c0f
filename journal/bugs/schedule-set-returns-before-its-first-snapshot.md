# `snapshot schedule set` returns before its first snapshot exists (open)

**Showed.** A file that was removed straight afterwards was in no snapshot, though a schedule "makes its first at once".

**Cause.** The command only stores the schedule. The coordinator looks for due ones every 250 ms.

**Fix.** None has been tried. The command could wait for the snapshot.

**Test.** `bugs/open/schedule-set-returns-before-its-first-snapshot`.

**Found by.** An independent test of shedding. `caa620de` has it too.
