# A task that met a full scratch disk published a file that was cut short

**Showed.** `tee >(sort > sorted)` met a disk that something else had filled. The job published 290,156 lines of a million.

**Cause.** Bash drops the status of such a process, and nothing looked at the disk's free space.

**Fix.** The supervisor watches the disks of the working folder and of `$TMPDIR`. Once one is down to a margin of at most 64 MiB, the attempt is stopped as trouble on its worker. It looks every 100 ms, and up to every 2 ms as the disk fills, since a program that fails often removes its files.

Two other ways were weighed. Failing on any orphan's status would fail `tee >(grep x > found)`, and miss the processes that bash reaps itself. Searching stderr for the error's text would fail a task that prints an old log.

**Test.** `a_task_is_run_again_if_its_disk_was_full_even_for_a_time`.

**Cost.** An attempt with files on such a disk is run again even if none of its writes failed. This is sampling: a disk that is filled and emptied between two looks, as by `fallocate`, goes unseen.

**Found by.** An independent test of jobs.
