# `upgrade finalize` passes over an old worker that is silent for a moment (open)

**Showed.** The last worker with the old program was paused for 4 s while it ran a task. `upgrade status` left it out, and `upgrade finalize` went through without `--force`. Its task was lost. The worker was refused from then on, and ran on without stopping.

**Cause.** The survey asks the workers that the scheduler's status lists, and that drops one after 2 s of silence, though its attempts are kept for 30 s. A node that knows no later format never asks which is in force again, so it does not learn why it is refused.

**Fix.** None has been built. The survey should count suspected workers, and those that a new scheduler still awaits, as nodes that do not answer.

**Test.** [`finalize-passes-a-silent-old-worker`](../../bugs/open/finalize-passes-a-silent-old-worker), which is expected to fail.

**Found by.** An independent test of the operator's tools.
