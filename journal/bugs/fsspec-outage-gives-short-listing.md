# During an outage fsspec listed a tree without some of its folders

**Showed.** `read_parquet` returned 750 rows of 1,000 and a recursive copy left files out, with no error.

**Cause.** fsspec's `walk` passes over every `OSError`. So do `cat` with `on_error`, and `clear` and `del` of its mapper.

**Fix.** Our `walk` reads one snapshot and raises. `on_error` can pass over a folder that the user may not read, and `glob` does not list folders that
cannot match. `cat` omits only missing files. The mapper's two methods are replaced, for this filesystem alone.

**Test.** In `integrations/python/tests/test_right_files.py`: `test_an_outage_is_never_a_short_answer`, `test_a_stopped_cluster_is_not_an_empty_tree`,
`test_a_walk_sees_one_moment` and `test_a_closed_folder_is_an_error_only_where_it_matters`. The tests failed without the fix. The reproduction then
exited 0.

**Cost.** A walk holds a snapshot while it lasts. `find` now raises at a folder that the user may not read. Importing `pactfs.fsspec` wraps two
methods of `fsspec.FSMap`.

**Attempt to break it.** An independent review read with pandas, pyarrow and zarr while namenodes and datanodes were killed and paused. Of 1,294
reads, 12 raised `Unavailable` and the rest were whole.

**Found by.** The independent reviews of `e9bd3a6`.
