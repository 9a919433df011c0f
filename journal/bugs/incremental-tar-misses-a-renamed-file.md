# An incremental `tar` misses a file that was renamed over another

**Showed.** `draft` was written, `tar -g` ran, `mv draft result` replaced an older `result`, and `tar -g` ran again. Restoring both gave the old `result`, and no `draft`. On a disk it gives the new one.

**Cause.** A rename does not change the ctime of what is moved. The mount's guide lists that difference, but not what it costs.

**Fix.** A rename sets the ctime of anything but a folder, at the cost of one more row.

**Test.** `mount::tools::an_incremental_tar_takes_a_file_that_was_renamed_over_another`.

**Found by.** An independent test of the clients.
