# A script that leaves a cache in its home fails if it has closed or removed its folder (open)

**Showed.** A script left only `~/.cache/x` in a replaced `HOME`, made its working folder read-only, and exited 0. It was `FAILED`, where 0.5.0 completed it. So is one whose cache has a name that is not UTF-8.

**Cause.** [All that is left in such a home is kept](hidden-files-in-a-scripts-home-are-dropped.md), but only the script's folder and those of its logs are tried.

**Fix.** None has been tried. The other fix is kept, since it ends a silent loss.

**Test.** [A script](../../bugs/open/script-with-a-cache-fails-when-it-tidies-its-folder).

**Found by.** An independent test of the fixes to scripts.
