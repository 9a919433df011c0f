# `cp --at -r` dropped folders' coding and extended attributes

**Showed.** A folder that came back from a snapshot had neither.

**Cause.** Files are cloned, but folders are made anew from what a listing tells.

**Fix.** Both are read from the snapshot, and set as each folder is stamped.

**Cost.** Two more requests for each folder.

**Test.** `folders_from_a_snapshot_keep_their_coding_and_extended_attributes`.

**Found by.** [A review](../reviews/going-back.md).
