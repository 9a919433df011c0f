# `job logs` shows attempts as committed whose work was thrown away (open)

**Showed.** A worker died with the output of a map that prints something else each time, after one reduce had finished. Both were run again, and the output was right. But `job logs` showed two attempts of that reduce
as `committed`. Of the map's attempts it showed the discarded one as `committed`, and the one that made the output as `recomputed`. 0.6.0 does so too.
Under random faults, a map whose run was lost before the seal also had two `committed` attempts. That has no script.

**Cause.** Falling back revokes the wins, but leaves their lines in the timeline as they were.

**Fix.** None has been written. Two were weighed against the code:

- A second line for each revoked attempt would be ignored. Of two lines for one attempt, clients keep the `committed` one, and a scheduler counts only the first that is not in doubt.
- Showing only a task's last `committed` attempt would mend reduces, but not maps. A line does not say which run it made, so a `recomputed` attempt that printed the same cannot be told from one that took over.

So the seal's winners must be kept with an ended job, or its pages be rewritten as it falls back, in a way that lasts through a takeover. The simulator's check of timelines passes over both cases.

**Test.** [A script](../../bugs/open/job-logs-calls-revoked-attempts-committed).

**Found by.** An independent test of jobs under faults.
