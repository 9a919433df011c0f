# Deleting a snapshot of long links that 0.6.0 removed can fill small namenodes (open)

**Showed.** Under 0.6.0, 1,024 links of 4 KiB were removed between two snapshots. With the new program, and 12 MiB of 48 free, the first was deleted. That left 572 KiB. The store could be flushed, but writes were refused, also once the second had gone.

**Cause.** [Their tombstones are large](shedding-fills-the-namenodes.md), and forgetting them takes room. Upkeep may spend the room within the database, which probably counts pages that cannot be used yet, or are too small. So the file grows, and it never shrinks.

**Fix.** None has been built. If upkeep were held to the room that is truly free, it would stop on namenodes that were once full and now have much room within.

**Test.** None. It takes a store that 0.6.0 wrote. Four tries with tombstones that were made large by closed folders did not show it.

**Found by.** A trial of the fix for shedding.
