# A writer lost its writes after eight other links of its file had come and gone

**Showed.** A file was open for writing while eight backups by `cp -al` were listed and removed. `close` failed with `ESTALE`.

**Cause.** The mount remembered the last eight names of a file, and so forgot that by which it was open.

**Fix.** It also keeps up to eight names by which the file has been opened, until all have closed it.

**Test.** `mount::open_files::an_open_file_keeps_its_name_however_many_other_links_come_and_go`. The reproduction exits 0.

**Cost.** None.

**Attempt to break it.** An independent tester reran the reproduction, which exits 0, and found a way round: a file that got its name by `link` and `unlink` after it was opened still loses it, and its writes ([relinked-writer-loses-its-name](relinked-writer-loses-its-name.md)).

**Found by.** An independent tester of the clients.
