# `fsck`, run again and again, kept corrupt copies from being replaced

**Showed.** Seed 100357 of the simulator never got a clean `fsck`, just after
[fsck-destroys-the-only-good-chunk](fsck-destroys-the-only-good-chunk.md) was fixed.

**Cause.** Each `fsck` began by forgetting which copies were corrupt. If the other copy was proved good just then, there was none
to give up. Until it was read again, a corrupt copy also counted as intact.

**Fix.** A copy gets its good name back only once its datanode has read it and found nothing wrong.

**Test.** `fsck_does_not_keep_a_corrupt_copy_from_being_replaced`, in `crates/meta/block-manager/tests/scenarios/dead_ends.rs`. It failed
without the fix. The seed then passed.

**Cost.** None.

**Attempt to break it.** An independent review only read the fix, and found nothing.

**Found by.** The simulator.
