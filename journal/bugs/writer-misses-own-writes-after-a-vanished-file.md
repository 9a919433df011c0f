# A writer missed its own appends after another file had vanished

**Showed.** After an `open` that lost a race with a removal, the thread's next `open` lacked its uncommitted appends.

**Cause.** The note that the thread was on its second try outlived the call.

**Fix.** A note ends when its lookup has missed and another name is asked for. And a second try's lookup first commits the mount's appends, so a note that is left over hides none.

**Cost.** A second try can wait for a commit.

**Test.** `mount::whole_changes::a_writer_reads_its_own_appends_after_a_file_has_vanished`.

**Found by.** An independent test of the mount.
