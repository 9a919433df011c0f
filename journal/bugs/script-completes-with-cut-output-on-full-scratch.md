# A script completed with cut output on a full scratch disk

**Showed.** A script sorted into a full `$TMPDIR`, copied that to pactfs, and was `COMPLETED`.

**Cause.** Only an atomic script's home was watched for a full disk.

**Fix.** Every script's home and `TMPDIR` are watched, as a task's are. The run is then lost, and so requeued.

**Cost.** A script that fills that disk itself runs ten times before it is `NODE_FAIL`.

**Test.** `a_script_whose_scratch_disk_was_full_is_lost`.

**Found by.** An independent test of the fixes to batch scripts.
