# A final slash made a restore open a private home

**Showed.** `backup restore vault /home/alice/project/` made the missing home with mode 755, and set no quota.

**Cause.** The slash was taken off TO but not PATH, so they passed for different names.

**Fix.** It is taken off both.

**Cost.** None.

**Test.** `a_file_comes_back_below_folders_that_are_as_private_as_they_were`.

**Found by.** An independent test of the operator's tools.
