# A job that had read a file and its replacement was called up to date, if its tasks moved the folder before and after

**Showed.** `setup` moved a folder and read a file in it, somebody else moved another file onto that, a map moved the folder on, and a reduce read the file.

**Cause.** A task's record said where it had written, but not what it had found or left there, nor whence it had brought anything. So settling guessed who had made each
difference, from paths and versions, and each of four patches to the guess had left a hole.

**Fix.** The guessing is gone. A worker does its task's operations again, in the order in which they ran, on a sketch of the committed names. The record says what the task found
under each name that it used, and what it left under each that it changed. The scheduler plays the records in the order of their commits onto one picture, which only the job's
own changes alter. Any sighting that disagrees with the picture is another's doing, and so is any difference at the end. A question that the job has redirected, by a move or a link,
to what no task has seen is answered from the job's pin.

**Test.** `a_replacement_is_not_hidden_by_tasks_that_move_its_folder_before_and_after`. Three of its five stories were misjudged without the fix, and the reproduction exits 0 with it. `reads/tests.rs` plays random jobs on the real namespace, with moves, links,
copies, removals, listings and tasks that commit in one batch. It requires that an undisturbed job is never stale, and that a disturbed one is whenever running its commands again shows that it must be.

**Cost.** Jobs' records go from `jobs 4` to `jobs 5`, and from `win 5` to `win 6`. A task that makes files outside its job's output asks its transaction about them before it commits,
and its record names each, those in a copied tree included. A tree that was walked or copied counts as one path for each folder, where it was one in all. Paths that several tasks
use in their transactions take 8 bytes for each task. So a very large job reaches the limit beyond which it can only be run afresh sooner.
Another's change between two tasks can no longer be undone to make the job up to date again.

**Attempt to break it.** Random jobs in one process broke its first forms in several ways, which were mended: among them a link that the job replaced after reading through it, and a folder
that somebody removed and a task made again. After that, none of 30,000 disturbed jobs was missed. One of 30,000 undisturbed ones was stale: a task's missing parents had been merged with a
listed folder that another task moved there in the same batch. That [has been mended](merged-parent-makes-job-stale.md). 400 random jobs on real processes showed that a mount's reading of a folder's note made a
job stale if it then removed the folder. That was mended, and the same 400 then showed no error of either kind.

An independent review found that [removing a folder](removed-folder-hides-anothers-change.md) hid others' changes, and that [a killed command](killed-command-makes-job-stale.md) spoilt the record.
With `SEEDS=100000` the model still objects to six disturbed jobs, [in each of which it is wrong](../reviews/staleness-fixes.md#the-pictures-of-a-job).

**Found by.** An independent review; see [late-fixes](../reviews/late-fixes.md).
