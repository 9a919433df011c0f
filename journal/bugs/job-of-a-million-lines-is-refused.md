# A job of exactly 1,000,000 lines was refused

**Showed.** An `each-line` job of as many tasks as are allowed failed with "over 1000000 tasks".

**Cause.** The list itself was counted as one more.

**Fix.** Its first line takes over the list's share, as a file's first split does.

**Test.** `a_list_may_have_as_many_lines_as_a_job_may_have_tasks` failed without the fix. The reproduction now exits 0.

**Cost.** None.

**Attempt to break it.** An independent tester submitted 1,000,000 lines in one list and in two, and both jobs started; 1,000,001 lines failed. 1,000,000 lines beside an empty list still fail, by the code because the empty one counts as a task. No job was run to its end.

**Found by.** The independent [check of the promises](../runs/promise-checks.md).
