# A script that was cut off failed, and was not requeued

**Showed.** A worker was cut off from the namenodes or the datanodes, but not from the scheduler. Its scripts were `FAILED` for good.

**Cause.** Every error of a run's mount was taken for the script's own fault.

**Fix.** A write that is lost with `EIO` is [an interruption](script-completes-with-hole-after-full-disks.md), which requeues the run.

**Cost.** None.

**Test.** `a_script_that_is_cut_off_from_the_datanodes_runs_again`.

**Found by.** An independent test with cut links.
