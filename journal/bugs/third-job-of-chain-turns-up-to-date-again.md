# The last job of a chain was up to date again once the first had been run again

**Showed.** In index → align → call, the reference was replaced and `index` was run again. `job run call.toml` exited 0, with an output made from the old reference.

**Cause.** The walk up the chain passed over a job that had been replaced, had been forgotten, or had ended before the last was submitted. Of the others it compared only what tasks had read beside their input.

**Fix.** Every job up the chain must still have its name and its record, and unchanged input and reads. The three exceptions are gone, and with them a comparison of two schedulers' clocks.

**Test.** `jobs/chains.rs`. It compares random changes and reruns of a chain with what a fresh run would give, in both directions.

**Cost.** A job is stale once a job before it has been forgotten, or an intermediate output that a later job read has been removed.

**Found by.** An independent test of jobs.
