# A job was called stale for moving an older folder to a name that it had listed

**Showed.** Random jobs found it, at about one in 300. `setup` tried to list `/final`, which was missing, and a map moved `/staging` there. `job run`
then said that `/final` had changed. So it did if the job put a link to a folder there. It also did if one task removed a file, and a later one
removed a link to that and wrote a file in the link's place.

**Cause.** No task had seen what was in the moved folder, so the job could not tell those names from ones that somebody else had added since. In the last
case, a task's record did not say whether it wrote before or after it removed the link.

**Fix.** [Records now say whence each folder came, and operations are retraced in order](moved-folder-hides-anothers-replacement.md). The moved folder is expected to be as
the job's pin shows it in its old place.

**Test.** `a_job_may_put_an_older_folder_or_a_link_where_it_has_listed` failed for all three stories without the fix. It also requires that a name which somebody adds there,
during the job or after it, is noticed. The reproduction exits 0.

**Cost.** That of the other fix. A change to the folder between the job's submission and the move counts too, though no task saw it.

**Attempt to break it.** An independent review read the code, and ran the test and 100,000 random jobs of each kind. It found nothing against this fix.

**Found by.** A random comparison with fresh runs.
