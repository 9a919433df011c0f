# `job logs` shows attempts as committed whose work was thrown away

**Showed.** A worker died with the output of a map that prints something else each time, after one reduce had finished. Both were run again, and the output was right. But `job logs` showed two attempts of that reduce
as `committed`. Of the map's attempts it showed the discarded one as `committed`, and the one that made the output as `recomputed`. 0.6.0 does so too.
Under random faults, a map whose run was lost before the seal also had two `committed` attempts. That has no script.

**Cause.** Falling back revokes the wins, but leaves their lines in the timeline as they were.

**Fix.** Which attempts count is certain once every reduce has won: the seal names each map's, and each reduce's record its own. Just before it publishes, the scheduler gives another line to each attempt that is shown otherwise.
A discarded one becomes `superseded`, with a reason that outranks `committed`. The one that counts becomes `committed`. A scheduler that takes over comes to the same point, so nothing new is stored.
A recomputation that prints something else now names itself in its win. Without that, the first try at this fix missed the very map that had caused the fall back.

Correcting lines as wins are revoked was not tried: a line would have to change back when a duplicate's run comes to count after all. Showing only a task's last `committed` attempt would mend reduces, but not maps.

**Cost.** A job that needs a correction reads its timeline once before it publishes. It was not timed. A corrected line lacks its stderr if the datanodes cannot give it just then.
A map that ran again before the seal is `committed`, where it was `recomputed`, and still counts in `recomputed_maps`.
Until a job publishes, its lines say what was true when each attempt ended. Clients of 0.6.0 still show a discarded attempt as `committed`.

**Test.** `only_the_attempts_that_made_the_output_are_shown_as_committed`, and the scheduler's `tests::corrections`.

**Found by.** An independent test of jobs under faults.
