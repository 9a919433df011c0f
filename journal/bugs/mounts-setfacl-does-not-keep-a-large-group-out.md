# A mount's `setfacl` stored a large group as a number

**Showed.** An entry that barred a group of 60,000 names was stored for `6003`, which nobody is in.

**Cause.** The lookup gave up at a buffer of 1 MiB, and a failure was taken for no such group.

**Fix.** One reader of groups, whose buffer grows, serves the mount, `import`, `export` and `user sync`. A failed lookup is `EIO`.

**Cost.** None.

**Test.** `an_entry_for_a_group_that_nobody_can_be_in_is_refused_and_a_large_group_keeps_its_name`, which failed before.

**Found by.** An independent test of rights.
