# A job that had seen two states of a folder was called up to date, if it then removed that folder

**Showed.** A long run of the random jobs: somebody removed a file that a task had read, and a later task could then replace its folder, now empty. An independent review found more.
One task read a file, somebody replaced it, a second task copied the folder and a third removed it. Or somebody moved the file out, and a task read it again in its new place.

**Cause.** That a removal or a rename succeeds says that a folder was empty, and this was not recorded. And a listing is only a sum, so where it disagrees with another task's sighting, that
shows only when the folder is compared with the present. A folder that the job has removed has no present.

**Fix.** Removing or replacing an empty folder counts as listing it. If a job has looked into a folder and then removed it, other than name by name, all that its tasks have seen anywhere is compared with its
pin. If that agrees, the job has read what an undisturbed one would. In folders that the job has made, there must have been nothing but its own. The places of folders are taken anew at a resumed job's pin.

**Test.** `removing_a_folder_does_not_hide_that_tasks_saw_two_states_of_it`, in `reads/tests.rs` and on real processes. Both failed without the fix, the former in all of its first ten stories.
Its last three, in which a file is moved out, were added later and have not been run without the fix.

**Cost.** Such a job is stale if a task has seen any change that others made while it ran, even a harmless one, and it reaches the limit on its record sooner. So is one that removes a copy of a tree with notes
in it. If a task commits just as its job fails, `resume` is refused where two tasks had looked into a listed folder that is gone. No format changes. [One route](resume-misses-file-taken-from-removed-folder.md) was closed later.

**Attempt to break it.** An independent review let a job on real processes remove a tree after others had taken a file from it, taken a folder from it, or rewritten a file by a new link. The first was removed through a mount. Each job was stale, and an undisturbed one was up to date.

**Found by.** An independent review; see [staleness-fixes](../reviews/staleness-fixes.md).
