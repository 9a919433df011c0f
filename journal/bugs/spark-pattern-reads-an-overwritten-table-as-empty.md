# A Spark pattern read an overwritten table as empty

**Showed.** A reader of `TABLE/*.csv` waited for an executor to list its 40 files, and the table was overwritten meanwhile. It counted 0 rows, with no error.

**Cause.** Spark passes over a matched file that has gone. Both listings were empty, and so agreed. Only matched folders had their pattern expanded again.

**Fix.** A reader fails if a file that its pattern matched is missing from its listing. To expand the pattern again would also fail it for an append, where the first matches are a right answer.

**Test.** `test_a_reader_fails_if_files_that_its_pattern_matched_go_before_they_are_listed`.

**Found by.** An independent test of the clients and connectors.
