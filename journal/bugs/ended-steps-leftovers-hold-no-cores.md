# What a step leaves in the background runs beside the next exclusive step (open)

**Showed.** A step succeeded and left a loop running. That ran on while the next step had all of the job's cores. Slurm kills it with its step.

**Cause.** It is [left alive on purpose](../step-reapers.md) until the script ends, and nothing counts it.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/ended-steps-leftovers-hold-no-cores), which is expected to fail.

**Found by.** Comparing the manual's limits with its promises.
