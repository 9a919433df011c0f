# A program that opens a file and writes at once gets `ESTALE`, if its own mount and another append

**Showed.** A program opened a file `r+` and wrote at once, while others kept it open and appended, on its mount and another. Some of its writes got `ESTALE`, after a second. 0.6.0 has it too.

**Cause.** By reading: [the lease that is kept for the second try](contended-open-gives-a-stale-descriptor.md) does not hold back its own mount's appends to an older node. One commits between that try's lookup and its `open`, and there is no third try.

**Fix.** An open's second try gets the writers' node, and moves it on whatever has happened since the lookup. See [the design](../live-inode.md).

**Test.** `mount::recalls::programs_that_open_a_file_and_write_are_not_refused_though_both_mounts_write_and_append`.

**Found by.** An independent test of the fixes to the mount's leases.
