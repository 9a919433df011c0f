# A restore of the metadata revived revoked keys

**Showed.** A key that was revoked after the backup could read again. If its user had been added since, the cluster could not even list it.

**Cause.** Only the namenodes stored the list of revoked keys.

**Fix.** Each datanode saves the list in its folders, and sends it with every poll. During an unfinished restore the namenodes enforce those lists, and the search for lost files commits them. A datanode that another list revokes has no say.

**Cost.** A field and a file in format 5. During a restore a datanode's key can revoke others. A revocation that no surviving datanode had saved is still undone, since nothing else records it.

**Test.** `keys_that_were_revoked_since_the_backup_stay_so_though_every_node_restarts`.

**Found by.** [An independent test from the documents](../reviews/from-the-documents.md).
