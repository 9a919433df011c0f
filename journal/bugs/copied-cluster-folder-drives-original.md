# A copy of a local cluster's folder drove the original

**Showed.** `cluster up` on the copy said that its nodes were up, and `cluster down` killed the original's.

**Cause.** A pid file did not say which folder it belonged to.

**Fix.** It holds its own path. One that is a copy of another, which still exists, names no process. So `up` on the copy fails, on the ports
that are in use. A folder that was moved keeps its nodes. The copy's `client.toml` is still a valid file for the original cluster.

**Test.** `a_copy_of_a_clusters_folder_does_not_drive_the_original` fails on the program from before the fix. The reproduction now exits 0.

**Cost.** Pid files have a third line.

**Attempt to break it.** An independent review reran the reproduction, and moved a running cluster's folder, which kept its nodes.

**Found by.** The independent reviews of `e9bd3a6`.
