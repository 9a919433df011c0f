# An open file went stale though nobody had touched its name

**Showed.** Writers got `ESTALE` and readers stopped following, after another link was removed, or after the mount had moved the file into a folder
that the kernel then forgot.

**Cause.** Only the name seen last was tried, and a name was useless once the kernel had forgotten its folder.

**Fix.** A file that has been seen under several names is asked for under all of them. A folder's node is kept while any other has a name in it.

**Test.** `mount::open_files::an_open_file_outlives_the_removal_of_another_of_its_links` failed on the program before the fix, and passes now. The
reproduction exits 0. The forgotten folder has a unit test in `nodes.rs`, which was not run on the old code.

**Cost.** One more request for each use of a file that has been seen under several names.

**Attempt to break it.** An independent review reran the reproduction and read the code. Its [random calls](../reviews/mount-fixes.md) on two mounts, with
and without faults, found no way back to this bug.

**Found by.** The independent reviews of `e9bd3a6`.
