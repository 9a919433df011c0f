# A job could not be resumed if a task had only opened for writing a file that another read through `data`

**Showed.** Maps opened a file for reading and writing on their mount, as SQLite does, and only read it. The resumed job failed, and said that it had changed that file.

**Cause.** A mount asks whether it may write by writing nothing, and [a fix](resumed-data-shows-own-touch.md) counted every write.

**Fix.** A write of nothing is no change. A `chmod` to the same mode still counts as a change.

**Test.** The case `opened` of `a_resumed_job_publishes_nothing_that_rests_on_being_shown_its_own_changes` failed without the fix. The reproduction now exits 0.

**Cost.** None.

**Attempt to break it.** An independent tester resumed eight jobs. Those that had only opened a file on their mount for writing or appending were published, and those that had appended, truncated or made a file were refused. An empty `pactfs write --append` to an existing file still bars the resume; no wrong answer was found.

**Found by.** An independent tester of the fix before it.
