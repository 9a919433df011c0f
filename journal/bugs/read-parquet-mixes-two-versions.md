# `read_parquet` can mix two versions of a file (open)

**Showed.** While another client replaced a file, `pandas.read_parquet(URL)` gave one version's values under the other's column names.

**Cause.** pyarrow opens the path once for the footer and again for the pages. Outside a transaction each open must see the newest commit. A local disk has the same race.

**Fix.** The filesystem that `read_parquet` or `read_table` makes for a URL reads one snapshot. For `filesystem=spec`, pyarrow makes a handler for each call or dataset, and that ties the two opens together: a read of pages raises `Conflict` if the file has changed since that handler read its footer.

A cache's local files are checked in the same way, by their footers' digests.

**Still open** where readers share one `PyFileSystem`, and another has read the new footer meanwhile.

**Why no rule can decide it.** Its handler has then given out two footers for the path. If both versions have one layout, the pages that either reader asks for are the same calls, from the same pool of threads. Refusing them all would refuse every program that reads a file again after it has changed, as `test_one_filesystem_of_pyarrows_reads_each_new_version` does.

**Cost.** Two more `stat`s for each open of a Parquet file.

**Test.** `test_parquet_versions.py`. `test_two_readers_that_share_a_filesystem_of_pyarrows_each_read_one_version` is expected to fail.

**Found by.** An independent test of the clients.

**On [a local disk](../reviews/local-disk-0.8.0.md).** The same program goes wrong there too.
