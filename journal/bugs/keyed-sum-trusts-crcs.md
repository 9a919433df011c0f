# Damage that keeps a chunk's CRC is never found (open)

**Showed.** Five bytes of one copy were changed on its disk so that the CRC stayed. `fsck` exited 0, and a read of that copy gave the wrong bytes. By reading, repair and coding would spread it. Random damage does that once in 2^32.

**Cause.** A [keyed sum](../../docs/internals/block-sums.md) cannot be computed again after the upload, so later checks rest on each chunk's CRC-32.

**Fix.** None has been tried. A plain sum, as 0.7.0 had, would end it.

**Test.** [A script](../../bugs/open/keyed-sum-trusts-crcs), which is expected to fail.

**Found by.** [An independent review](../reviews/bytes-0.8.0.md).
