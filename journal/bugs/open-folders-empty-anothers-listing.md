# One task's open folders made another's glob of `data` come out empty

**Showed.** While one task held 1,024 folders open, another job of the same account counted no files, and was published.

**Cause.** Open folders were counted for each account, and passing the limit gave `EMFILE` without stopping the attempt.

**Fix.** They are counted for each attempt's view, and passing the limit fails that attempt, whatever its command makes of the error.

**Test.** `a_task_that_holds_too_many_folders_of_data_open_fails_alone`. It failed without the fix, and the reproduction now exits 0.

**Cost.** None.

**Attempt to break it.** An independent review read the fix and its test, and reran the reproduction, which exited 0. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
