# A script wrote beneath its user's mount

**Showed.** A script that was submitted from a mount away from the site path was `COMPLETED`. Its results were in the local folder beneath that mount.

**Cause.** The script's namespace lacks that mount, so the path led to the bare folder.

**Fix.** `sbatch` lists the mounts of pactfs that it sees. For the run, each of those folders that is bare on the worker gets a read-only cover. A script whose own folder is there fails, and says why. The worker's own list would not do, since it lacks later mounts and other machines'.

**Cost.** A look at the table of mounts for each such folder, as a script starts.

**Test.** `a_script_writes_nothing_beneath_its_submitters_mount`.

**Found by.** An independent test of batch scripts.
