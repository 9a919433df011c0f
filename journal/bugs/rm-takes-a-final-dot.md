# `rm -r /results/.` removed the folder

**Showed.** It exited 0, where rm(1) refuses. A script that removes each line of `find .` below a folder begins with that path.

**Cause.** A path's parser takes a final `/.` for a final slash.

**Fix.** `rm` refuses it as bad usage.

**Test.** `rm_refuses_a_path_that_ends_in_a_dot` failed without the fix, and passes with it.

**Cost.** None.

**Attempt to break it.** None yet.
