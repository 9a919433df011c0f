# With a datanode's file and a user's key, one can store copies that differ (open)

**Showed.** By reading. No check finds such a block, even after new secrets.

**Cause.** A datanode's file has the keys of the [keyed sum](../../docs/internals/block-sums.md), and whoever has those can give two texts one sum.

**Fix.** None has been tried. A plain sum, as 0.7.0 had, would end it.

**Test.** None. It takes a forged client.

**Found by.** [An independent review](../reviews/bytes-0.8.0.md).
