# A step exits 0 though its file command was refused (open)

**Showed.** Plain use, with a quota. The older program has it too: it is a member of step-exits-0-though-its-write-was-refused that is left. A step's `pactfs put` is refused over a quota, and its shell does not pass that on. The step exits 0, so the script's next step goes on. The job is FAILED only at its end. The same write through the mount makes the step exit 1.

**Cause.** crates/jobs/worker/src/batch/steps.rs counts only the mount's failures, and not those in trouble.rs, by which the job fails.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/step-exits-0-though-its-file-command-was-refused), which is expected to fail.

**Found by.** An independent test of the fixes to steps.
