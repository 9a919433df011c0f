# Spark's files missed their partition's default ACL

**Showed.** A partition was shared by a default ACL, and the group could not read what Spark appended to it. Under a table with another default ACL, the files had that one.

**Cause.** `Inheritance` did not compare default ACLs. And a copy keeps its original's ACL, so staging it again would not have been enough.

**Fix.** It compares them, by `pactfs getfacl`. Files for a folder whose default ACL differs get the ACL of a new file there, before the commit.

**Cost.** One more process for a write where there are ACLs, and two for each default ACL that differs.

**Test.** `test_files_get_their_partitions_default_acl_as_one_made_by_hand_does`, which failed before.

**Found by.** An independent test of Spark's connector.
