# `cp --at -r` made missing parents without their copies and coding

**Showed.** `/a` had 5 copies and was removed. `cp --at s -r /a/x /a/x` made it again with its owner and mode, but with 3.

**Cause.** `parents_as_they_were` carried only owners, modes and times.

**Fix.** It carries copies, coding and extended attributes too, by [the same rule](copy-from-snapshot-changes-coding-and-copies.md).

**Cost.** One more lookup for each parent.

**Test.** `what_comes_back_under_its_old_name_has_its_old_copies_and_coding`, and `folders_from_a_snapshot_keep_their_coding_and_extended_attributes`.

**Found by.** An independent test of the operator's tools.
