# A job that has read a file and its replacement is called up to date, if its tasks moved the folder before and after

**Showed.** It is open. `setup` moved a folder and read a file in it, somebody else moved another file onto that, a map moved the folder on, and a reduce read the file.

**Cause.** The two files are different inodes, and were seen at different paths. A task that moves a folder does not look at what is in it, so either may have come with the folder.
By reading, a replacement is also missed where the file itself was moved, if an earlier task had seen the replacing file elsewhere.

**Fix.** [The attempt](twice-moved-file-hides-anothers-change.md) caught overwriting, and the replacement of a moved file by one that no earlier task had seen. It cannot tell these cases from the job's own moves,
because a task's record does not say whence it brought each name. With that, a path could be traced back through the job's moves. That changes the record's format, and has not been tried.

**Test.** `bugs/open/moved-folder-hides-anothers-replacement`.

**Cost.** None.

**Attempt to break it.** None yet.
