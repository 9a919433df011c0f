# On an overloaded machine, a mapping of a file that another mount appends to can show zeros or lack a commit (open)

**Showed.** `a_growing_file_is_mapped_with_neither_zeros_nor_a_commit_missing` found zeros in a run of CI beside other load. With 48 copies at once on 32 cores it failed 12 times in about 300: half with zeros, and half with a size from before a confirmed commit.
In the three cases that we printed, another mount was the writer, the zeros were whole appends, and they were gone 50 ms later. With 0.6.0 it failed 2 times in 59, neither with zeros, which is too few to call those new.

**Cause.** Not proved. 18 more runs of 0.7.0 showed nothing: some had three copies for each core, some stopped the mount for a second at a time, and some gave it idle priority.
Reading the code found two faults, both of which need the door's thread to be starved in the middle of its write:

- A stat was given the new size as soon as the door's last request had arrived, which is before the kernel has that size.
- After a second's wait a stat was given the full size, and the door's next request then lowered it again. Reads were cut short there, and the kernel pads a short read with zeros.

**Fix.** A stat now waits until the door has finished, and a growing node's size never falls. No test shows that this was the cause, and it does not explain the old sizes, so the bug stays listed.

**Test.** That test's half with another mount is now [`starved-mount-shows-zeros-in-a-growing-file`](../../bugs/open/starved-mount-shows-zeros-in-a-growing-file), which is expected to fail. It showed the zeros in 1 of 32 runs under load. So CI no longer notices if this gets worse. The half with one mount stays as it was.

**Found by** CI.
