# A cached file's earlier local name is archived as a link

**Showed.** `tarfile.add` of a closed file's `name` stored an empty link, and what `shutil.move` kept changed with the next write. 0.6.0 raised `FileNotFoundError`.

**Cause.** An uploaded or superseded draft leaves a symbolic link at its name.

**Fix.** In part: after the upload, `name` gives the copy itself. A name that was taken earlier is still a link. A hard link would keep each version on the local disk until the process ends, and no link would bring back [the older bug](caches-commit-removes-the-local-file.md).

**Ended in 0.8.0.** [Caches now only read](../caches-only-read.md), and a wrapper's transaction is refused as it begins.

**Test.** `integrations/python/tests/test_wrappers.py`.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
