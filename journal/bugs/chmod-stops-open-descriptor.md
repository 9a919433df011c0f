# A mode that is closed after `open` stops reads by the open descriptor

**Gone** with [the new mount](../versioned-mount.md), by its rule 6. The test is `mount::open_files::rights_are_checked_only_when_a_file_is_opened`. What follows is about the old mount.

**Showed.** An ordinary user could not read back a file that she had made with mode 200, or had given mode 000 while it was open. When its folder lost `x`, her unclosed writes failed with `EACCES`.

**Cause.** The cluster knows nothing of open files. The mount reads and writes by path, with the rights of that moment. Only an owner's writes are exempt from the file's own mode.

**Fix.** None, and none was tried. The cluster would have to exempt an owner's reads too, and to reach a file through a closed folder it would have to honour an earlier `open`. Both change the protocol.

**Test.** `bugs/open/chmod-stops-open-descriptor`.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** An independent tester of the clients.
