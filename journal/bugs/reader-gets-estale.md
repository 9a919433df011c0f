# A reader got `ESTALE`

**Showed.** A read failed if its own mount had written to the file and another had then renamed it, and now and then if its own mount replaced the
file as it was opened.

**Cause.** A commit dropped the readers' snapshot and took no other until the next read. And a removed file stayed marked as private after its last
close had dropped its snapshot.

**Fix.** A commit takes a new snapshot at once if the file has readers, and the last close clears the mark. A rename that falls between the commit and
that snapshot still gives `ESTALE`.

**Test.** `mount::open_files::a_reader_reads_on_if_its_own_mount_writes_and_another_then_renames` and
`mount::open_files::a_file_that_its_own_mount_keeps_replacing_can_always_be_read` failed on the program before the fix, and pass now. The reproduction
exits 0.

**Cost.** One more request after each commit to a file that is open for reading.

**Attempt to break it.** An independent review found [one more way](truncating-reader-gets-estale.md), which is fixed, and showed that [the gap that was
left](rename-just-after-commit-fails-reader.md) was easy to hit. That is fixed too.

**Found by.** The independent reviews of `e9bd3a6`.
