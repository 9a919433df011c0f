# A reader's copy got a file coded after its owner had dropped the policy

**Showed.** Six copies were replaced by fragments, and did not survive five losses.

**Cause.** [An earlier fix](readers-cp-on-mount-decodes-archive.md) kept the wish even of a block that was not coded yet, and dropped the check of that.

**Fix.** Only a coded block keeps its wish while its files disagree.

**Cost.** A copy without the policy puts off its original's coding, as in 0.5.0.

**Test.** The check is back in `a_block_awaits_coding_only_while_all_its_files_want_that_and_for_the_longest_of_their_waits`.

**Found by.** An independent test of the fixes to blocks, coding and snapshots.
