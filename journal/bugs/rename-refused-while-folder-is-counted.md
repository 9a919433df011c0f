# A rename within a folder was refused while its new quota was being counted

**Showed.** A folder of 300,000 files was given a quota that it had already passed. During the count, ten of ten renames within it failed with "quota exceeded". After the count none did.

**Cause.** `count_departures` takes nothing off for a name that is not counted yet, but the name is added where it arrives. That passed for growth.

**Fix.** Uncounted names that leave a place below the folder are taken to have been in it. A commit that still seems to pass the quota is put off until the count ends.
At first the rename waited too, which for a large tree is minutes. The same rule [judges a large tree whole](folder-quota-can-be-passed.md).

**Cost.** True growth of such a folder is refused only when its count has ended.

**Test.** `a_rename_within_a_full_folder_commits_during_its_count`.

**Found by.** An independent test of transactions.
