# In a user namespace a colleague's file shows as one's own (open)

**Showed.** Under `pactfs run --mount` without root, `find . -user $USER -delete` in a shared folder removes colleagues' files too. A worker without root has the same mount.

**Cause.** Such a namespace has one user id. The kernel refuses to write to, rename or remove a file whose owner has no id there, and to make anything in such a folder.

**Fix.** None has been built. Showing colleagues as `nobody` would refuse all work in their folders. The mount would have to be made by `fusermount3`, outside the namespace, where other programs of the user could enter it.

**Test.** [`colleagues-file-is-ones-own-in-a-user-namespace`](../../bugs/open/colleagues-file-is-ones-own-in-a-user-namespace), which is expected to fail.

**Found by.** Reading, as the rest of [a script's bug](scripts-cleanup-of-own-files-removes-a-colleagues.md).
