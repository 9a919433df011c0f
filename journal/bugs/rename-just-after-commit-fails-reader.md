# A reader got `ESTALE` if its file was renamed just after its own mount's commit

**Showed.** With a rename on one mount racing an `fsync` on another, a reader on the latter failed after 2 to 131 rounds. A removal did the same.

**Cause.** The readers' new snapshot is taken by name, a round trip after the commit. It is what [reader-gets-estale](reader-gets-estale.md) left.

**Fix.** A snapshot at the commit would not do, since the rename or removal can be in the same batch. A file that has moved is now found by its
number, at a new snapshot. For one that has been removed no snapshot may exist. So the mount keeps the bytes of a draft until it has committed, and then
makes the same writes, stores or truncation in the transaction that its readers had, which never commits. They see what they had, with their own mount's
change. At first we did that for renames too, but it showed an append at the wrong offset when another mount had appended just before it.

**Test.** `mount::late_answers::readers_keep_what_their_mount_has_committed_just_before_the_file_goes` holds back the answer to the commit until the file
has been renamed or removed. It failed without the fix, and passes now. `readers_of_a_renamed_file_find_an_append_where_it_has_landed` failed on the first
form of the fix. The reproduction exits 0.

**Cost.** Up to 64 MiB of memory for each file that is being written. One that is also open for reading on that mount commits after 64 MiB, not 1 GiB,
and asks for a stat before it commits. The readers of a removed file lack what others committed since they last looked, as before, so their own
append can lie earlier in their bytes than it did in the file.

**Attempt to break it.** An independent review reran the reproduction, and saw readers shown [a hole that the file never had](removed-file-shows-a-hole.md). By reading, the repeated
writes cannot commit: the only handle that could commit that transaction is dropped as it begins. No document promised that more than 64 MiB commit together on an everyday mount.

**Found by.** An independent review; see [mount-fixes](../reviews/mount-fixes.md).
