# `cp --at -r` made a private parent open to all

**Showed.** An administrator brought back a folder of a removed private home. The home came back as the administrator's, with mode 755.

**Cause.** Missing parents were made as by `mkdir -p`.

**Fix.** A missing parent that the snapshot has gets its owner, group and mode from there, in the transaction that makes it. Anybody but an administrator owns it, and keeps all the owner's rights.

**Cost.** Two requests for each folder above the destination.

**Test.** `missing_folders_above_a_tree_from_a_snapshot_are_made_as_they_were`.

**Found by.** An independent test of the operator's tools.
