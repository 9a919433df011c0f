# The files of a job's output keep an older default ACL (open)

**Showed.** A group was taken out of a folder's default ACL while a job ran. The output's own folder was published without that entry, but `getfacl -R` showed it on each file.
That lets the group in only if the output's folder is open to everybody, and a file in it is not.

**Cause.** Tasks' files inherit from the unpublished output, which got its default ACL when the job was submitted.

**Fix.** None has been built. Publication is one rename, and would have to change every file.

**Test.** None.

**Found by.** [An independent test of ACLs](../reviews/acls-0.8.0.md).
