# An opener swaps one thread's appends

**Showed.** One thread appended through an old descriptor and then through a new one, while another opened the file `r+`. Every call succeeded, and the second append landed first. Under load about 1 append in 100 was out of order, and none without the opener.

**Cause.** `succeed_other_versions` does not wait for an older node once an `open` for writing has secured the newer one, and `must_wait_for_sibling` then puts the older append last. That always held for a call that came after the `open`. Since [the jam was fixed](opener-beside-appenders-jams-a-file.md) it holds for one that was waiting too, which used to fail with `EBUSY`.

**At first.** No fix was written. Three were weighed against the code:

- An `open` could commit the older nodes after it has the lease and before it secures its node. That would mend only the script. With the `open` before both appends, and no race at all, they still change places, in 0.6.0 too.
  The `open` would also wait for that commit while it holds `leasing`, which another secured node needs to give way.
- A secured node could give way before it takes an edit. The older append would then make it out of date, and its opener's writes in place, which now succeed, would get `ESTALE`.
- The older append could wait in `write` until it has committed. A thread that has itself mapped the file would then wait for itself.

The older node's appends would have to move into the secured one, whose size the kernel must then learn through the door.

We keep the fix to the jam, which only widens this. Under load 15 of 1,766 appends were out of order with it, and 15 of 1,799 without; with outages, 11 against 3.

**Fix.** A mount's writers share one node, so their edits are in one order. See [the design](../live-inode.md).

**Test.** `mount::recalls::one_threads_edits_keep_their_order_through_descriptors_of_different_versions_beside_an_opener`.

**Found by.** An independent test of the fix to that jam.
