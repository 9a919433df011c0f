# A job that waited ignored its folder's group and number of copies

**Showed.** The first job of a chain made a set-group-id folder with 4 copies. The second published there with 3 copies and the submitter's own group.

**Cause.** What the output inherits was worked out only at submission.

**Fix.** It is worked out again when the job stops waiting, and is set in the transaction that pins its input.

**Test.** `a_job_that_waited_takes_the_copies_and_group_of_its_folder_as_that_is_when_it_starts` failed without the fix. The reproduction now exits 0.

**Cost.** One more rehearsal of publication for each job that has waited. If that is refused, the output keeps what it got at submission. A change to the folder while tasks run is still not noticed.

**Attempt to break it.** An independent tester ran 20 jobs that waited for one, a job that waited for three, a resumed chain, and a job that started beside an open transaction in its old output, and found nothing wrong in those. A job that names the same job twice in `after` still misses its folder's copies ([repeated-after-ignores-folders-copies](repeated-after-ignores-folders-copies.md)).

**Found by.** An independent tester of jobs.
