# A restored backup was listed with the date of the restore

**Showed.** After `admin restore --finish`, last week's backup passed for one of today in `admin backup list`.

**Cause.** The restore makes the backup's snapshot anew, and the list showed that snapshot's date and position.

**Fix.** The snapshot gets the backup's date, and the list has the backup's own position. So does that of a new backup, which was listed with the time at which it ended.

**Cost.** None.

**Test.** The end of `a_copy_that_waits_through_a_restore_publishes_nothing_until_it_is_run_again`. On the old code that fails sooner, but the independent test's script failed there and passes now.
Also `a_backup_is_listed_with_its_own_date_and_position_also_once_it_is_restored`, which failed before.

**Found by.** An independent test of the operator's tools.
