# A job stayed up to date when a name appeared that a task on a mount had missed, if the job had made its folder

**Showed.** By reading, and then by a test. A task ran `cat $PACTFS_MOUNT/new/x || true; mkdir $PACTFS_MOUNT/new`. Somebody later added `/new/x`, which a fresh run would read.

**Cause.** The kernel asks about `new`, finds it missing, and never says what lay beyond. That the job then made `new` was no change.

**Fix.** Once a name has been looked up in vain, all below a folder that the job puts there counts as seen. The one lookup with which a kernel begins to make a name is left out, so a plain
`mkdir -p` of a shared folder does not tie a job to what others write there.

**Test.** `a_name_that_a_mount_missed_for_want_of_its_folder_counts_once_the_job_has_made_that`. It failed without the fix.

**Cost.** `[ -d new ] || mkdir new` asks the same as the script above, and so do Python's `os.makedirs`, and `mv` or `ln -sf` to a free name. Whatever others then change in that folder, or behind that link,
makes the job stale.

**Attempt to break it.** An independent review ran pipelines that test for a folder before making it. They are up to date when left alone, but [the cost](test-for-folder-counts-as-listing.md) is real.

**Found by.** Not recorded. It was met while other bugs were being fixed.
