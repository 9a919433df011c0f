# A removed folder's quota still bound a file that had another name

**Showed.** After `rm -r` of a folder with a quota, an append by a hard link outside it was refused, until the tree had been taken apart.

**Cause.** A removed tree keeps its totals and its quotas until then.

**Fix.** A quota in a removed tree is not checked.

**Test.** `a_removed_folders_quota_does_not_bind_a_file_that_has_another_name`.

**Found by.** A review of the fixes to quotas.
