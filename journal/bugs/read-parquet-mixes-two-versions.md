# `read_parquet` can mix two versions of a file (open)

**Showed.** While another client replaced a file, `pandas.read_parquet(URL)` gave one version's values under the other's column names.

**Cause.** pyarrow opens the path once for the footer and again for the pages. Outside a transaction each open must see the newest commit. A local disk has the same race.

**Fix.** None. The second open comes from a thread of Arrow's, with nothing that ties it to the first, so it cannot be told from a new reader's. Reading one open file, or through `txn.filesystem()`, is safe.

**Test.** `test_pyarrow_reads_one_version_of_a_file_that_is_replaced`, which is expected to fail.

**Found by.** An independent test of the clients.

**An independent review** refuted this for pandas by URL, which could be given a bound filesystem for that call. That is left to try. It stands for a shared filesystem.
