# A task can change another running job's part by `chmod`, or by a hard link that was made earlier

**Showed.** One task changed the mode of a file in another job's unpublished output. Another gave that file a second name, and a third cut it short by that name. All three committed. The jobs were one administrator's, and the first two had to name the file in `/.pactfs/jobs`. An independent review found it.

**Cause.** [The check](task-takes-another-jobs-parts.md) looks at names that were made or removed, and at those by which a written file was reached. A change of mode or of the count of links is neither.

**Fix.** Open, and not tried. It could count as written every file whose own row has changed, which would refuse the mode and the link. A link that the submitter's own client makes would remain, as that client may change the part anyway.

**Test.** `bugs/open/task-changes-another-jobs-part`.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
