# A resumed job published samples of which some had seen the old reference and some the new

**Showed.** After a failure, a file was added to a folder that tasks listed, or a reference that they read through their transactions was replaced.
`job resume` went ahead.

**Cause.** Resuming used the same incomplete record as [joining](up-to-date-ignores-listings-and-transaction.md).

**Fix.** It checks the new record, of the finished tasks only. A failed job with `keep_going` settles that record before it gives up its pin, so that
its own writes are not held against it. A listing is compared by its names, so a sample may still be replaced in a folder that was globbed.

**Test.** `resuming_is_refused_whichever_way_a_finished_task_saw_what_has_changed` tries twelve routes, and each time first resumes with a file that
only the failed task had looked for. It failed without the fix, and the reproduction now exits 0.
`what_finished_tasks_read_through_data_must_be_unchanged_to_resume_or_join` had required that a new name in a globbed folder goes unnoticed, and now
requires the refusal.

**Cost.** A missing sample cannot be added to a folder that a finished task globbed, since nobody but the task knows its pattern. The guide now names
a sample's files with braces.

**Attempt to break it.** An independent review mended a corrupt sample under a glob, through `data` and through the mount, and added a missing one
under braces: each was resumed. Adding one under a glob was refused, as was a change to the old output that a task had read. It found no mixed result.

**Found by.** The independent reviews of `e9bd3a6`.
