# A reader's `cp` on a mount decoded somebody else's coded file

**Showed.** One user copied another's file, which had the policy 8+4, with plain `cp` on a mount. Within 10 s its block was back in three copies. Losing those three disks then destroyed it. With `pactfs cp` it stayed coded, and survived.

**Cause.** The mount serves `copy_file_range` by sharing blocks with a new file that has no policy. `BlockCoding::reconsider` then drops the wish for coding.

**Fix.** A block's wish for coding still begins only when all its files have the policy, but now lasts while any has it. Giving the mount's new file the policy would have left other ways in:
`set-coding none` on one's own copy, and cloning a range into an existing file.

**Cost.** To decode a shared block, every file that uses it must drop the policy. A block that 0.5.0 decoded in this way stays in copies until its other files have the policy or are gone.

**Test.** `no_other_file_takes_coding_away_from_one_that_has_it`. One line of the test before it demanded the old behaviour, and now demands that one file alone cannot begin coding.

**Found by.** An independent test of erasure coding.
