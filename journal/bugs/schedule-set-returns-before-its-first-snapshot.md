# `snapshot schedule set` returned before its first snapshot existed

**Showed.** A file that was removed straight afterwards was in no snapshot, though a schedule "makes its first at once".

**Cause.** The command only stores the schedule. The coordinator looks for due ones every 250 ms.

**Fix.** The command waits until the schedule's row says that it has been served, which the snapshot's own batch records. If `--timeout` runs out first it fails, and says that the schedule is set.

**Cost.** Up to 250 ms.

**Test.** `its_first_snapshot_is_there_when_setting_it_returns`.

**Found by.** An independent test of shedding. `caa620de` has it too.
