# On an overloaded machine, a mapping of a file that another mount appends to can show zeros or lack a commit

**Showed.** `a_growing_file_is_mapped_with_neither_zeros_nor_a_commit_missing` found zeros in a run of CI beside other load. With 48 copies at once on 32 cores it failed 12 times in about 300: half with zeros, and half with a size from before a confirmed commit.
In the three cases that we printed, another mount was the writer, the zeros were whole appends, and they were gone 50 ms later. With 0.6.0 it failed 2 times in 59, neither with zeros, which is too few to call those new.

**First search.** 18 more runs of 0.7.0 showed nothing: some had three copies for each core, some stopped the mount for a second at a time, and some gave it idle priority.
Reading the code found two faults, both of which need the door's thread to be starved in the middle of its write:

- A stat was given the new size as soon as the door's last request had arrived, which is before the kernel has that size.
- After a second's wait a stat was given the full size, and the door's next request then lowered it again. Reads were cut short there, and the kernel pads a short read with zeros.

**First fix.** A stat now waits until the door has finished, and a growing node's size never falls. No test shows that this was the cause, and it does not explain the old sizes, so the bug stayed listed.

**Fix.** The cause was a third fault. The door finds a node by its number. If a node's readers closed it while the door was on its way to make it grow, the kernel forgot it, and the file's next version got the same number. The late visit then gave that version a wrong size. A number is now kept for as long as anything refers to its node.
Delaying each `open` of the door by up to 60 ms, with a preloaded library, showed the zeros in 5 of 6 runs before the fix, and in none of 6 after it.

**Test.** `nodes::tests::a_forgotten_nodes_number_is_not_given_again_while_the_door_may_visit_it`, and `mount::growth::a_growing_file_is_mapped_with_neither_zeros_nor_a_commit_missing`.

**Found by** CI.
