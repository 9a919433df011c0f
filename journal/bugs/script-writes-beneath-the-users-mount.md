# A script wrote beneath its user's mount

**Showed.** A script that was submitted from a mount away from the site path was `COMPLETED`. Its results were in the local folder beneath that mount.

**Cause.** The script's namespace lacks that mount, so the path led to the bare folder.

**Fix.** `sbatch` lists the mounts of pactfs that it sees. For the run, each of those folders that the worker has gets a read-only cover. So does the mount itself if it reaches the script, as it does where the machine's mounts are shared, since writes through it are not fenced with the run. A script whose own folder is there fails, and says why. The worker's own list would not do, since it lacks later mounts and other machines'.

**Cost.** A script on its submitter's machine can no longer use such a mount, even one of another cluster.

**Test.** `a_script_writes_nothing_beneath_its_submitters_mount`, `a_script_writes_nothing_through_its_submitters_mount`.

**Found by.** An independent test of batch scripts.
