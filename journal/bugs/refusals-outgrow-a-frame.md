# Refusals of changes could outgrow a frame

**Showed.** A request of 20,000 short removals, each refused with a path of 4 KiB, closed its connection. A worker has one for all its
tasks. A snapshot's name that began with `.job-` was also quoted at any length.

**Cause.** Only steps that read were held to the bound on answers, and that name was quoted before it was checked.

**Fix.** Past 24 MiB of answers a refusal keeps its kind and loses its text. The name is checked first.

**Test.** `refusals_of_changes_fit_in_a_frame` was seen to fail without the fix. It calls the coordinator directly; the way through a task
was not run.

**Cost.** None.

**Attempt to break it.** An independent review sent 20,000 refused removals with short paths through `batch`, and every refusal kept its
text. The case past 24 MiB was only read.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
