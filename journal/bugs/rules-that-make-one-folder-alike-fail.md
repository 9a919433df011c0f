# Rules that made one folder alike failed

**Showed.** Several jobs of a rule each ran `mkdir -p shared; chmod 2770 shared`, or `setfacl`, `cp -a` or `tar x`. All but the first failed with "somebody else changed", though the folders were the same.

**Cause.** Setting anything but its times kept a new folder from merging with a rival's. That used to run the rule again, until [such folders became clashes](snakemake-rerun-overwrites-a-rival.md).

**Fix.** They merge if their attributes are equal at the commit. Running the rule again was not brought back, since `rm -rf shared; mkdir shared` would then remove the other's files.

**Cost.** None. A new folder that is given an extended attribute, or is renamed into place, still clashes with another's.

**Test.** `test_rules_that_make_one_folder_alike_both_commit`, which failed before, and `new_folders_that_were_given_the_same_attributes_merge`, which was run only with the fix.

**Found by.** An independent test of the connectors' fixes.
