# Copies of one task's record filled the scheduler with samples of keys

**Showed.** A user linked a record with a sample of 96 KiB, which an honest map can have, under the names of 4,000 maps that fail. The scheduler grew by 465 MiB. A job may have a million maps.

**Cause.** Samples were bounded only where the scheduler reads standing records itself. It kept the whole sample of each that a worker found and reported and, by reading, of each that claimed to be revoked.

**Fix.** No sample is kept in memory for a task that has a record. Sealing reads the records anyway, within its bound.

**Test.** `samples_of_keys_do_not_add_up_in_the_scheduler` is the attack, and failed without the fix. The scheduler now grows by under 100 MiB.

**Cost.** None.

**Attempt to break it.** An independent review only read it. Sealing replaces each recorded map's abridged entry with its record, and a map with no record keeps its sample, so a sort's parts are cut as before.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
