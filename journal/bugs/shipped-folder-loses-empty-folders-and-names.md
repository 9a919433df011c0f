# A shipped folder lost its empty folders, and some names

**Showed.** Tasks found no empty subfolders, and names that were not UTF-8 had been changed.

**Cause.** A bundle held only files, under names that were made UTF-8 in silence.

**Fix.** Such a name is refused. An empty folder is an entry with a reserved name, [from format 7](old-job-that-ships-an-empty-folder-is-refused.md).

**Test.** `a_shipped_folder_arrives_as_it_is_or_is_refused`.

**Found by.** An independent test of jobs and batch scripts, on 0.6.0.
