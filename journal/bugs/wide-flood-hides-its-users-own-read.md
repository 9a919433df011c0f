# A user can push the line of his own read out of the audit log (open)

**Showed.** Bob read `/patients/p1.fastq`, and then 2,000 short names in `/` until the log was full. The line of his first read went. The log showed a gap with his name.

**Cause.** [Thinning](user-floods-the-audit-log.md) shares a user's room among the names of each folder. With more names than lines, it keeps a sample.

**Fix.** None has been built. A bounded log must drop lines or refuse reads. A line for the folder that stands for those dropped would say more than the gap does, but not which file was read.

**Test.** [A script](../../bugs/open/wide-flood-hides-its-users-own-read).

**Found by.** An independent test of the fix to the audit log. It also found that users with three quarters of the most lost lines, and that a smaller `--audit-size` dropped everybody's oldest.
Those are mended: see `a_smaller_bound_takes_nothing_from_a_user_who_has_less`.
