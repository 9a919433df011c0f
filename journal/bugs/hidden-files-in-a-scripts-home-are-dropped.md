# Hidden files in a script's home are dropped (open)

**Showed.** A script whose `HOME` had been replaced put files in `~/.local`. It was `COMPLETED`, and they were gone.

**Cause.** [The check of that home](script-saves-in-a-home-that-is-removed.md) takes hidden names for programs' settings and caches.

**Why it is open.** Nothing tells a result there from a cache. Failing every such script would fail most that use Python, Java or Apptainer. Copying the files would
leave a folder of caches, and perhaps of keys, for each task of an array. Neither was built.

**Test.** [`bugs/open/hidden-files-in-a-scripts-home-are-dropped`](../../bugs/open/hidden-files-in-a-scripts-home-are-dropped).

**Found by.** An independent test of the fixes to batch scripts.
