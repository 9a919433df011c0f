# `pactfs cp` gave one group's rights to another

**Showed.** A copy of a file of mode 640 had that mode and the copier's first group.

**Cause.** A clone kept its original's mode and ACL, but got the group of a new file.

**Fix.** It keeps the group if that makes a difference and the user may set it. Otherwise it is narrowed. A set-group-id folder still passes its own on.

**Cost.** Some copies are more closed than their originals.

**Test.** `cp_gives_the_rights_of_a_files_group_to_no_other`, which failed before.

**Found by.** Reading, after an independent test had seen the same through S3.
