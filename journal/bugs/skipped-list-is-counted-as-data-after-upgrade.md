# A job from before an upgrade read `_SKIPPED` as data

**Showed.** A chain was submitted in format 3, the upgrade was finalized, and the first job was resumed with `--skip-failed`. The second published a row made from the list of skipped maps.

**Cause.** A job took its rules for input when it was submitted, though its input is matched only when the jobs before it have published.

**Fix.** It takes them in the commit that fixes its input. `--skip-failed` was also refused for a job that had failed before format 4, whose status has no count of failed tasks. That count is now read from its error.

**Test.** `a_chain_from_before_format_4_can_skip_maps_and_leaves_their_list_out`.

**Cost.** None.

**Found by.** An independent test of jobs.
