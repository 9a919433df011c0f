# The files of a job's output keep an older default ACL

**Showed.** A group was taken out of a folder's default ACL while a job ran. The output's own folder was published without that entry, but `getfacl -R` showed it on each file.
That lets the group in only if the output's folder is open to everybody, and a file in it is not.

**Cause.** Tasks' files inherit from the unpublished output, which got its default ACL when the job was submitted.

**Fix.** Publication is one rename, and cannot change every file. So the output's folder bars the way: if any entry has lost a right, only those that have all of its former rights still enter, and `other` does not.
That can keep out somebody who should get in, until the owner has repeated the `setfacl`. Changing each file before publication would avoid that, but takes many transactions, and would have to guess which entries a task had set itself.

[A second test](../reviews/mount-again-0.8.0.md) still got in if the output's parent was made at publication, if it replaced a file, or if the right was taken by adding a narrower entry. The first two now follow the same rule, and the third closes that entry.

**Test.** `acls::a_share_that_is_withdrawn_while_a_job_runs_opens_no_file_of_an_output_that_others_may_enter`, which failed before.

**Found by.** [An independent test of ACLs](../reviews/acls-0.8.0.md).
