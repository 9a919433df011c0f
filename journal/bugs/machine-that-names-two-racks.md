# A machine whose datanodes name two racks can be counted in the wrong one (open)

**Showed.** One datanode of a machine in `r1` was started with `--rack r2`. `wait-safe` passed with about 20 of 64 blocks on datanodes that all named `r1`.

**Cause.** A machine has [one rack](one-machine-in-two-racks.md). Between two that live datanodes name, their hashes decide. A [dead datanode's](drained-datanode-takes-machines-rack.md) counts if no other names one.

**Fix.** None has been tried. The cluster cannot know which is right, but `wait-safe` could refuse while they differ.

**Test.** `bugs/open/machine-that-names-two-racks`. It does not try a dead datanode.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** A reading of what earlier fixes had left.
