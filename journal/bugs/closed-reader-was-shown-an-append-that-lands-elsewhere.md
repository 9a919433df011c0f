# A reader was shown an append that then lands elsewhere (open)

**Showed.** Plain use. New since 0.8.0: the older program passes. A program keeps a log open and appends "a". `cat` on its mount shows "a". Another mount then appends "b", and the saved log is "b", "a". So `cat` has shown a version that never was, and a poller that goes on from its offset gets "a" twice and never "b".

**Cause.** State::has_leased_writes (crates/access/mount/src/state.rs) forgets that appends have been shown once their reader has closed the file. The lease then goes before they have committed. With CONTROL=1 the reader stays open.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/closed-reader-was-shown-an-append-that-lands-elsewhere), which is expected to fail.

**Found by.** An independent test of the fixes to the mount.
