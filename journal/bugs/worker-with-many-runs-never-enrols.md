# A worker that held very many runs could never enrol again

**Showed.** After a change of scheduler its list of 70,000 runs, each with the paths that its map had read, did not fit a frame. Every job hung.

**Cause.** Only the samples of keys in that list were bounded.

**Fix.** The list stops at 40 MiB, and the scheduler has the runs that it lacks made again. A map also saves its run if its reads pass its share of 16
MiB, which keeps those out of the list and of the seal.

**Test.** `an_inventory_fits_a_frame_and_names_every_job` tests a new function, and so could not be run without the fix. The reproduction now exits 0.

**Cost.** Maps of a job with over 16,000 of them save their runs sooner if they read through `data`. A worker with very many runs has some recomputed
after a takeover.

**Attempt to break it.** An independent review read the fix and its test, and reran the reproduction, which exited 0. The test failed when the bound was lifted.

**Found by.** The independent reviews of `e9bd3a6`.
