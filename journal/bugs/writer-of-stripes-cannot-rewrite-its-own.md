# A writer of stripes could not rewrite its own

**Showed.** Two mounts wrote their own stripes of a growing file. A writer that came back to one of its own got `ESTALE`, each time. No release has it.

**Cause.** A descriptor keeps the end that it last saw, so that it writes over no other client's append. It was allowed to fill a hole there, but kept that end, and then took its own bytes for another's.

**Fix.** Filling the hole forgets that end.

**Cost.** None.

**Test.** `mount::growth::a_writer_that_has_filled_the_hole_at_its_old_end_can_write_there_again`, which failed before.

**Found by.** [An independent test](../reviews/mount-fixes-0.9.0.md) of the mount's fixes.
