# The service discarded what a killed `--afresh` had sent

**Showed.** With `create --every` running, as the manual allows, the next `--afresh` always began from nothing.

**Cause.** The catalog holds one draft, and a run that built on a point dropped one that did not.

**Fix.** The service leaves such a draft in the catalog. A plain `create` by hand still discards it, which is how to give it up.

**Cost.** The draft keeps its room, and meanwhile the service saves no draft of its own.

**Rejected.** Having the service finish the run afresh. On a target that is too small for that, it would never make a point again.

**Test.** `the_service_leaves_the_draft_of_a_killed_run_afresh`.

**Found by.** An independent test of the operator's tools.
