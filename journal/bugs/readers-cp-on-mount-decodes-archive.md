# A reader's `cp` on a mount decodes somebody else's coded file (open)

**Showed.** One user copied another's file, which had the policy 8+4, with plain `cp` on a mount. Within 10 s its block was back in three copies. Losing those three disks then destroyed it. With `pactfs cp` it stayed coded, and survived.

**Cause.** The mount serves `copy_file_range` by sharing blocks with a new file that has no policy. By reading, `BlockCoding::reconsider` then drops the wish for coding.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/readers-cp-on-mount-decodes-archive).

**Found by.** An independent test of erasure coding.
