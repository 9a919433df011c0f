# A job stayed up to date after a change behind a link that had been accepted

**Showed.** A finished task read `/s1/x`. The user moved `/s1`, left a link to it, and resumed with `--accept /s1`. After the job had published, `/s1/x` was rewritten, and the job was called up to date.

**Cause.** The record has only the rows that the root leads to. Accepting the link cut off the folder, unless a resumed task happened to go through it.

**Fix.** The job is stale unless its record still leads to what the link has replaced.

**Test.** `accepting_a_link_in_place_of_a_folder_hides_no_later_change_behind_it`.

**Found by.** Reading, while fixing [resumed-job-is-stale-at-once](resumed-job-is-stale-at-once.md).
