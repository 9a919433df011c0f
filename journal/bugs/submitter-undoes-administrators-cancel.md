# A submitter could undo an administrator's cancellation while no scheduler ran

**Showed.** With the schedulers dead, an administrator's `job cancel --user alice` exited 0. Alice renamed the mark and made a new folder for the records of wins. Her
task then committed, and the next scheduler published the job. If she made the mark herself beforehand, the command exited 0 and her task still committed.

**Cause.** The mark lay in `work`, which is the submitter's.

**Fix.** An administrator's cancellation renames `work`, which the submitter cannot, and leaves the mark in a new folder of that name which the submitter cannot write to.

**Test.** `a_submitter_cannot_undo_or_forestall_an_administrators_cancellation` failed without the fix. The steps that had shown the bug then left both jobs cancelled, with
nothing committed.

**Cost.** One more request.

**Attempt to break it.** [An independent review](../reviews/jobs-fixes.md#keeping-what-tasks-remove) found that [a forged mark of publication](forged-publication-defeats-cancel.md) still defeated the cancellation, and that a stranger's `job cancel` exited 0
afterwards, since anybody could list the new folder. Both are fixed: that folder is now the submitter's, with mode 500, which only an administrator can change. The test asks for both refusals.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
