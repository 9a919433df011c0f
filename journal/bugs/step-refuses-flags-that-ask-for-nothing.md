# A step refuses flags that ask for nothing (open)

**Showed.** Plain use. New: the program before there was one srun passes, and so does Slurm. Under salloc or with --jobid, srun refuses flags that ask for what is so anyway, such as --oversubscribe, or --distribution=block.

**Cause.** crates/app/slurm/src/srun/flags.rs lacks the hidden flags of submission/flags.rs, which the two could share.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/step-refuses-flags-that-ask-for-nothing), which is expected to fail.

**Found by.** An independent test of the fixes to steps.
