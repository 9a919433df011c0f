# Spark cuts a replaced file at its old length (open)

**Showed.** A job ran again with `replace = true`, so that its parts kept their names. A table over them had had 1,000 rows and now had 3,000. Spark counted 909.

**Cause.** Spark splits each file by the length in its listing, which a table or DataFrame keeps. Its own overwrites give new names, so that a stale reader fails.

**Fix.** As each query is planned, the driver compares every listed file's length and time with the present ones, and fails if they differ.

**Still open** if the file is replaced after the planning: while the query runs, or before `collect` is called again on one DataFrame, which keeps its plan.
A task opens the file by its path alone, so our filesystem cannot tell which version was listed. Left to try: wrapping each format's reader, which does get the listed length. Spark matches formats by class, so that would cost Parquet's faster reader.

**Cost.** A `stat` of each listed file for each query. A kept table or DataFrame now fails if one of its files has only grown or been touched, where it read the old part.

**Test.** `test_a_query_fails_if_a_listed_file_has_been_replaced` failed without the fix. `test_a_planned_query_does_not_cut_a_replaced_file_at_its_old_length` is expected to fail.

**Found by.** An independent test of the clients and connectors.
