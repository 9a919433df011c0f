# A task could change another running job's part by `chmod`, or by a hard link that was made earlier

**Showed.** One task changed the mode of a file in another job's unpublished output. Another gave that file a second name, and a third cut it short by that name. All three committed. The jobs were one administrator's, and the first two had to name the file in `/.pactfs/jobs`. An independent review found it.

**Cause.** [The check](task-takes-another-jobs-parts.md) looked only at names that were made or removed, and at those by which a written file was reached. A change of mode or of the count of links is neither.

**Fix.** It also looks at the names by which the task reached anything older whose attributes, time or note it set, or to which it gave a further link. So the mode and the second name are refused.
A link that the other job or the submitter's own client makes still shares the file, as any hard link does.

**Test.** `a_task_may_neither_link_to_another_jobs_part_nor_change_its_attributes` failed without the fix. The script that showed the bug exits 0.

**Cost.** A task must copy another job's unpublished file, and cannot link to it. The commit of a task that links to something older, changes its attributes or moves a folder goes through its reads once more.

**Attempt to break it.** An independent tester [went round it](removed-link-shares-another-jobs-part.md) with a link that was made and removed. Of 27 other routes, one altered the metadata of the other job's folder, by making and removing a name in it, and the rest nothing.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
