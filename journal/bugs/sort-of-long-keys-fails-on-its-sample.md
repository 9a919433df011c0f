# A sort of long keys failed on its sample

**Showed.** A sort of short reads and 60 genomes failed with "a note has 495095 bytes".

**Cause.** The sample was bounded by the keys' mean length, but keys are picked by offset, so long ones are picked most.

**Fix.** It is bounded by the keys that were picked. Keys are also cut to a map's share of all samples, which a million maps could pass sixty times over.

**Cost.** The parts of such a sort can be less even.

**Test.** `a_sample_keeps_to_its_budget_though_a_few_long_lines_hold_most_bytes`, which failed before.

**Found by.** An independent test of jobs.
