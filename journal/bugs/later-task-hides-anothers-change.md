# A job was called up to date though somebody had changed a file between two of its tasks

**Showed.** `setup` read and changed a file. Somebody else overwrote it, and a map then changed it again. `job run` afterwards said that nothing had
changed.

**Cause.** A file counted as the job's own if a task had changed it last, whatever had come before.

**Fix.** While the tasks of one job change a file, its row keeps the version that it had before they began, as `Stat::changed_before_job`. That must
be no later than the first which a task saw. For a file that tasks replace, they must not have seen two versions at its path that others had put
there.

**Test.** `a_change_to_what_a_task_has_read_is_not_hidden_by_a_later_tasks_write` tries three ways of writing against two of meddling, and against
none. It failed without the fix.

**Cost.** `Stat` has one more field, and the row of a file that a task has changed, or made with a note, takes about 12 bytes more.

**Attempt to break it.** [An independent review](../reviews/staleness-fixes.md) ran random changes between a job's stages, and found that [a removal was
still hidden](later-append-hides-anothers-removal.md).

**Found by.** Not recorded. It was met while other bugs were being fixed.
