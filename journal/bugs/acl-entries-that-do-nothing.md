# `setfacl` took an entry that barred nobody

**Showed.** `g:domain guests:---` was stored, and that group's members still read the file.

**Cause.** No user here can be in a group with a space in its name, but an ACL can name one.

**Fix.** `pactfs setfacl` refuses such a group, and a mount refuses an entry that is meant to bar one. Older entries can still be removed.

**Cost.** Those refusals.

**Test.** `an_entry_for_a_group_that_nobody_can_be_in_is_refused_and_a_large_group_keeps_its_name`, which failed before.

**Found by.** An independent test of rights.
