# What a killed backup left could fill its target for good

**Showed.** After one kill, 200 MB no longer fitted a target of 300 MB, and `prune` freed nothing.

**Cause.** Only a new point took a run out of the catalog.

**Fix.** [One run at a time](../one-backup-at-a-time.md): each dismisses the earlier ones as it begins, and deletes what they hold outside the draft. One that fails does so for itself.

**Cost.** See that page.

**Test.** `a_killed_first_run_is_no_point_and_leaves_its_room_to_the_next` and `a_draft_outlasts_its_run_and_pruning_but_is_not_used_once_a_pack_has_gone`. Both fail on release 0.4.0.

**Found by.** An independent test of the operator's tools.
