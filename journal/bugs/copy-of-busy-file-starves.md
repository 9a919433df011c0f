# A copy of a file that was being appended to took thirty times as long as before

**Showed.** A file of 30,000 pieces got an append three times a second. `cp` of it took 16 s and wrote 74 MB of metadata, nearly all of it
to be dropped again. With `4b73d99` it took 0.6 s.

**Cause.** [Staging](scattered-file-cannot-be-copied.md) took in every copy of over 4,096 pieces, though most fit in their commit. The
original had to stay unchanged for all of its batches, and a copy that had already lost was staged to its end.

**Fix.** Copies are staged only if their transaction is too large without that. Each round first checks that the transaction could still
commit.

**Test.** `a_copy_that_fits_in_its_commit_is_not_staged` and `a_copy_that_can_no_longer_commit_is_staged_no_further` were each seen to fail
without their half of the fix. The same `cp` now takes 0.5 s.

**Cost.** A copy that fits holds up other commits for as long as it always did. One of more than about 98,000 pieces still needs its
original to stay unchanged while it is staged, and can starve as any long transaction can.

**Attempt to break it.** An independent review looked for a size that is too small to be staged and too large to commit. It copied files of 50,000, 90,000, 98,000, 98,290, 98,299, 98,304 and 102,500 pieces on a real cluster, and each copy
succeeded. The largest read back the same, and `fsck` found nothing corrupt. It did not append meanwhile.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
