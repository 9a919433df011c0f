# After `set-rack`, a coded block kept four fragments in one rack for good

**Showed.** Two holders were moved into a rack that had two more, while the datanodes without a fragment were down for 5 s. After their return nothing moved, and `status` gave no advice.
With that rack and two more machines down, the file could not be read.

**Cause.** Two indexes watched coded blocks. The durable one learnt only of fragments that were *placed* in a crowd. The walk after a change of rack used the one in memory,
and passed over a block unless it had five fragments in one place, or a better place just then.

**Fix.** The walk enters every crowded block in the durable index, and only that index has coded blocks. A walk counts as done once those rows are decided.

**Test.** `fragments_that_a_change_of_rack_has_crowded_are_spread_once_there_is_a_place`, in `crates/app/cli/tests/program/coding.rs`.

**Cost.** One batch for each step of the walk that meets a crowded block.

**Found by.** [An independent test](../reviews/disks.md).
