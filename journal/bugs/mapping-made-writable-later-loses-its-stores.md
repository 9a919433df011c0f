# A mapping that `mprotect` made writable lost its stores

**Showed.** No call failed.

**Cause.** Only a mapping that was writable at the time kept the lease.

**Fix.** Any shared mapping does, beside a descriptor that can write.

**Cost.** A program that only reads through such a mapping keeps writers out too.

**Test.** `mount::losses::a_mapping_keeps_the_lease_if_an_orphan_has_it_or_it_could_be_made_writable`.

**Found by.** An independent test of [the fixes to the mount](../mount-rules.md).
