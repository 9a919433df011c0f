# A Snakemake rule's `cp -a` onto a hard link can leave it linked (open)

**Showed.** After `cp a n; printf + >> n; cp -a n a`, the other names of `a` have the addition. On a disk `cp -a` unlinks a target that has other names. Likewise, two hard links that are swapped by way of `cp -a` are stored as if by `mv`. No byte that another name showed is lost.

**Cause.** The snapshot shows one link, since the overlay does not mark its copy of a file that has more. So `cp -a` writes in place, and leaves just what an append or a rename does.

**Fix.** [Every other overwrite of a hard link now fails the job](../snakemake.md#hard-links). These two could be refused only along with every append to a hard link, and every rename of two.

**Test.** `test_a_copy_that_is_put_back_by_cp_a_parts_a_hard_link`, which is expected to fail.

**Found by.** Reading, while its family was mended.
