# An append outlives a later truncation

**Showed.** One thread appended through an old descriptor and then emptied the file through a new one, while another opened it `r+`. Every call succeeded, and the file kept the append.

**Cause.** `succeed_other_versions` does not wait for an older node once an `open` for writing has secured the newer one, and `must_wait_for_sibling` then puts the older append last. That always held for a call that came after the `open`. Since [the jam was fixed](opener-beside-appenders-jams-a-file.md) it holds for one that was waiting too, which used to fail with `EBUSY`.

**At first.** No fix was written. [Three were weighed](opener-swaps-one-threads-appends.md), and each leaves the cause or breaks a plain use.

We keep the fix to the jam, which only widens this. Under load 15 of 1,766 appends were out of order with it, and 15 of 1,799 without; with outages, 11 against 3.

**Fix.** A mount's writers share one node, so their edits are in one order. See [the design](../live-inode.md).

**Test.** `mount::recalls::one_threads_edits_keep_their_order_through_descriptors_of_different_versions_beside_an_opener`.

**Found by.** An independent test of the fix to that jam.
