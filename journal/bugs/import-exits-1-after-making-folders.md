# `import` and `cp --at -r` exited 1 after they had made folders

**Showed.** Each made the missing folders above its destination, was refused by a quota, and exited 1 with "Nothing was changed". The folders stayed, in plain sight.

**Cause.** Claiming the draft makes them, and only an import into an existing folder counted its commits. [A restore](restore-to-a-new-path-exits-1-after-changes.md) had the same fault.

**Fix.** If the destination's folder was missing, a failure after the claim exits 3 and names it.

**Test.** `a_copy_that_has_made_folders_above_its_destination_exits_3_if_it_fails`.

**Found by.** An independent test of the operator's tools.
