# With pandas 2, `to_parquet` wrote to the local disk instead of the open file

**Showed.** `frame.to_parquet(file)`, on a file from `open(path, "wb")`, failed because the local disk had no such folder. Where it has one, pandas would replace
the local file of that name, and the untouched file would then be published empty.

**Cause.** Before version 3, pandas takes any `BufferedWriter` that has a `name` for a local file, and gives pyarrow the name instead.

**Fix.** A file for writing shows no `name` to that module of pandas. Everybody else still sees it.

**Test.** `test_pandas_2_does_not_take_a_file_for_a_local_one`, in `integrations/python/tests/test_lent_files.py`, failed without the fix. The suite has pandas 3, so it asks as
pandas 2 does. By hand, pandas 2 itself failed with each of three ways of opening, and then wrote whole files.

**Cost.** None.

**Attempt to break it.** An independent review only read it, and ran its test repeatedly. It did not run pandas 2.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
