# A read-only mapping beside an idle writer gets `SIGBUS` (open)

**Showed.** Plain use. New since 0.8.0: the older program passes. A program maps a file read-only, as the manual advises for NumPy (`mode="r"`). Another program of its mount has the file open for writing, and does nothing. Another mount overwrites one byte. The reader is then killed by SIGBUS at a page that nobody has changed. On a disk it reads on.

**Cause.** The watch moves a live node on unasked (Tree::move_unasked, crates/access/mount/src/following.rs), and State::note_what_files_miss (overwrites.rs) marks its readers as misled, so their page faults fail. With CONTROL=1 there is no writer on the reader's mount.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/read-only-mapping-beside-an-idle-writer-gets-sigbus), which is expected to fail.

**Found by.** An independent test of the fixes to the mount.
