# A user can push the line of his own read out of the audit log (open)

**Showed.** Bob read `/patients/p1.fastq`, and then 2,000 short names in `/` until the log was full. The line of his first read went. The log showed a gap with his name.

**Cause.** [Thinning](user-floods-the-audit-log.md) shares a user's room among the names of each folder. With more names than lines, it keeps a sample.

**Fix.** None is possible in a bounded log that refuses no read. To say which of N files a user has read takes N bits, a user can make N as large as they like, and the log cannot know which file will be asked about.
It must drop lines, and then it names the user in a gap; or it must refuse reads, which would stop a large job for reading many files. A line for the folder that stands for those dropped would say more than the gap does, but not which file was read.

**Test.** [A script](../../bugs/open/wide-flood-hides-its-users-own-read).

**Found by.** An independent test of the fix to the audit log. It also found that users with three quarters of the most lost lines, and that a smaller `--audit-size` dropped everybody's oldest.
Those are mended: see `a_smaller_bound_takes_nothing_from_a_user_who_has_less`.
