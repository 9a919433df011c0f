# A daemon's mapping lost its lease

**Showed.** It was killed by `SIGBUS` when another mount wrote the file.

**Cause.** Only the opener's present descendants were searched for mappings.

**Fix.** So are the children of its ancestors that run the same program.

**Cost.** A longer search.

**Test.** `mount::losses::a_mapping_keeps_the_lease_if_an_orphan_has_it_or_it_could_be_made_writable`.

**Found by.** An independent test of [the fixes to the mount](../mount-rules.md).
