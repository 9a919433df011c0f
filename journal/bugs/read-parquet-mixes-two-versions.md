# `read_parquet` can mix two versions of a file (open)

**Showed.** While another client replaced a file, `pandas.read_parquet(URL)` gave one version's values under the other's column names.

**Cause.** pyarrow opens the path once for the footer and again for the pages. Outside a transaction each open must see the newest commit. A local disk has the same race.

**Fix.** The filesystem that `read_parquet` or `read_table` makes for a URL reads one snapshot. For `filesystem=spec`, pyarrow makes a handler for each call or dataset, and that ties the two opens together: a read of pages raises `Conflict` if the file has changed since that handler read its footer.

**Still open** where readers share one `PyFileSystem`, and another has read the new footer meanwhile, or where a cache gives pyarrow its local files. Nothing then tells whose open it is.

**Cost.** Two more `stat`s for each open of a Parquet file.

**Test.** `test_parquet_versions.py`. `test_two_readers_that_share_a_filesystem_of_pyarrows_each_read_one_version` is expected to fail.

**Found by.** An independent test of the clients.
