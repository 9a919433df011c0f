# `mount_at` told a job which names exist in a worker's closed folders

**Showed.** With `mount_at` below a folder of root's with mode 700, a job's error said whether that name was missing or a folder. It could read nothing there. It was never released.

**Cause.** The path was followed with root's rights.

**Fix.** It is followed with the rights of the task's account.

**Test.** `mount_at_tells_nothing_of_a_folder_that_is_closed_to_the_task`.

**Found by.** An independent review; see [members-and-isolation-0.8.0](../reviews/members-and-isolation-0.8.0.md).
