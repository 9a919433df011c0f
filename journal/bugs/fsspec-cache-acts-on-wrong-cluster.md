# fsspec's cached instance went on using the first cluster

**Showed.** After a change of `PACTFS_CLUSTER` or of the working folder, `rm` removed a folder of the cluster that had been named before.

**Cause.** fsspec caches and pickles an instance by its options as written. `Client.jobs` likewise read the variable only when it was first used.

**Fix.** The options now include a digest of the file's contents, or of the joined transaction's socket. A pickle whose digest no longer matches is
refused. `connect` settles the file at once.

**Test.** In `integrations/python/tests/test_right_files.py`: `test_an_instance_is_for_the_cluster_that_is_named_now`. The tests failed without the fix. The
reproduction then exited 0.

**Cost.** Each `fsspec.filesystem` call or URL reads the cluster file. A process that receives a pickled filesystem needs the same file's contents.

**Attempt to break it.** An independent review reran the reproduction and read the fix. It found nothing.

**Found by.** The independent reviews of `e9bd3a6`.
