# An attempt with an empty working folder could meet a full disk and commit

**Showed.** A task wrote to a file with no name, as Python's `TemporaryFile` makes, or could not make its first file. It committed whatever its command made of that.

**Cause.** The disk was watched only once the folder had a file or a new time, so that one task which fills a disk does not stop all others.

**Fix.** A disk with no inode, or with less than 256 KiB, stops every attempt. Between that and the margin, inotify tells of writes to files with no name.

**Test.** `an_attempt_that_met_a_full_disk_does_not_commit_though_its_folder_is_empty`.

**Cost.** A disk that is wholly full also stops the tasks and scripts that would not have used it.

**Found by.** An independent reading of the manual.
