# A script that left a cache in its home failed if it had closed or removed its folder

**Showed.** A script left only `~/.cache/x` in a replaced `HOME`, made its working folder read-only, and exited 0. It was `FAILED`, where 0.5.0 completed it. So is one whose cache has a name that is not UTF-8.

**Cause.** [All that is left in such a home is kept](hidden-files-in-a-scripts-home-are-dropped.md), but only the script's folder and those of its logs are tried.

**Fix.** The folders above those are tried too, and last the top of the filesystem. If some name cannot be stored, the copy gets an archive of the whole home.

**Test.** `a_home_is_kept_though_the_script_has_closed_or_removed_its_folder` and `a_home_with_a_name_that_cannot_be_stored_is_kept_as_an_archive`. The test of a home that cannot be kept now closes the top folder too.

**Cost.** None.

**Found by.** An independent test of the fixes to scripts.
