# `msync` could fail with `ESTALE` though nothing was lost

**Showed.** Six processes on two mounts each raised a counter of its own in one mapped page. About twice a minute, `msync` or `fsync` failed for all three on one mount, though every
counter was right. It also failed every time for a program that stored what its own bytes already held, while another mount wrote elsewhere in that page. An independent review found both.

**Cause.** A page that came back unchanged, after another had changed it, was taken for [a store that was missed](store-of-an-outdated-byte-is-lost.md). But a store can be idle. And
the kernel marks a page dirty at a store's fault, and can write it back before the store is made.

**Fix.** That bug's leases. Nobody else changes a page that can be stored to, so the mount no longer guesses, and refuses only if its lease was broken or could not be had.

**Test.** `mount::outdated_pages::a_store_that_changes_nothing_is_not_refused_and_undoes_no_later_write` has the reproduction's case, and the random calls there allow no error. Both the reproduction and those calls failed
without the fix, and pass with it.

**Cost.** That of the leases.

**Attempt to break it.** An independent review's random calls, with many idle stores and with faults, met no `ESTALE`. One could be had by [slowing a thread](slow-thread-refuses-a-store.md), which is fixed.

**Found by.** An independent review; see [mount-fixes](../reviews/mount-fixes.md).
