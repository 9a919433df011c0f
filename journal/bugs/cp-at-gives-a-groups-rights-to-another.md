# `cp --at` gives a group's rights to another group (open)

**Showed.** It takes plain use. The older program has it too. Alice may read a file of the group `patients` by its ACL, and is not in that group. `pactfs cp` of it lets nobody else in. But `cp --at` of it, or `cp --at -r` of its folder, gives the group's right to her own first group, so Bob reads the copy.

**Cause.** The clone is narrowed, and then `stamp_by` in crates/access/transfer/src/inbound.rs sets the original's mode again, without its group.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/cp-at-gives-a-groups-rights-to-another), which is expected to fail.

**Found by.** An independent test of the fixes to rights.
