# After a power cut, a torn copy that was made to keep its CRC is taken for whole (open)

**Showed.** By reading. A writer makes a chunk whose CRC stays the same when its pages turn to zeros, and the power fails during that upload's sync. Only that writer's block is spoilt.

**Cause.** A [keyed sum](../../docs/internals/block-sums.md) cannot be computed again after the upload, so later checks rest on each chunk's CRC-32.

**Fix.** None has been tried. A plain sum, as 0.7.0 had, would end it.

**Test.** None. It takes a power cut within one sync, which keeps the copy's slot and loses just those pages. We did not build that.

**Found by.** [An independent review](../reviews/bytes-0.8.0.md).
