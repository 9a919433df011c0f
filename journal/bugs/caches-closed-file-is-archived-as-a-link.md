# A cached file's earlier local name is archived as a link (open)

**Showed.** `tarfile.add` of a closed file's `name` stored an empty link, and what `shutil.move` kept changed with the next write. 0.6.0 raised `FileNotFoundError`.

**Cause.** An uploaded or superseded draft leaves a symbolic link at its name.

**Fix.** In part: after the upload, `name` gives the copy itself. A name that was taken earlier is still a link. A hard link would keep each version on the local disk until the process ends, and no link would bring back [the older bug](caches-commit-removes-the-local-file.md).

**Test.** `test_a_closed_files_name_is_no_link`, and `test_a_local_name_that_was_taken_before_the_close_is_archived_with_its_bytes`, which is expected to fail.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
