# A stopped export held up all exports below its folder

**Showed.** They waited without end, whatever `--timeout` said.

**Cause.** Exports had just been made to take turns, with no limit on the wait.

**Fix.** One fails after `--timeout`, and says why.

**Cost.** An export behind a long one needs a longer `--timeout`. The message cannot name the other process.

**Test.** `an_export_waits_for_its_turn_no_longer_than_its_timeout`.

**Found by.** An independent test of the fixes to backups and snapshots.
