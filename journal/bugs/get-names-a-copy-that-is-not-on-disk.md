# `get` gave its copy its name before that was on the disk

**Showed.** `get -r` exited 0, and the local disk lost power seven seconds later. The copy had its name, and every file in it was empty.

**Cause.** Nothing synced the draft before it was renamed, nor its folder afterwards.

**Fix.** A file is synced, or for a tree its filesystem, before the rename, and the folder after it.

**Test.** `what_get_has_copied_outlasts_a_power_cut`, in `crates/app/cli/tests/program/files.rs`, copies a loop device's image, and failed without the fix. The reproduction then exited 0.

**Cost.** `get` waits for the local disk. `get -r` also waits for whatever else is unwritten on that filesystem.

**Attempt to break it.** An independent tester reran the power cut, and had `get` write to a pactfs mount, a folder that cannot be read, a FIFO, `/dev/null` and `/dev/stdout`. It found nothing. It did not make a sync fail.

**Found by.** An independent tester of the operator's tools.
