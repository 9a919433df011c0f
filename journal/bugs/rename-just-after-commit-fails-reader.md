# A reader got `ESTALE` if its file was renamed just after its own mount's commit

**Showed.** With a rename on one mount racing an `fsync` on another, a reader on the latter failed after 2 to 131 rounds. A removal did the same.

**Cause.** The readers' new snapshot is taken by name, a round trip after the commit. It is what [reader-gets-estale](reader-gets-estale.md) left.

**Fix.** A snapshot at the commit would not do, since the rename or removal can be in the same batch. So the mount keeps the bytes of a draft until it has
committed. If the file has then gone, it makes the same writes, stores or truncation in the transaction that its readers had, which never commits.

**Test.** `mount::late_answers::readers_keep_what_their_mount_has_committed_just_before_the_file_goes` holds back the answer to the commit until the file
has been renamed or removed. It failed without the fix, and passes now. The reproduction exits 0.

**Cost.** Up to 64 MiB of memory for each file that is being written. One that is also open for reading on that mount commits after 64 MiB, not 1 GiB.

**Attempt to break it.** None yet.
