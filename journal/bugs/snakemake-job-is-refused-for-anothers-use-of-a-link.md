# A Snakemake job was refused for another's use of a hard link

**Showed.** A rule that replaced a file by `mv` was refused, because another job on its worker had made a temporary `ln` of it. No release had this.

**Cause.** A fix recorded copy-ups on a file's node, which all tasks of one account share.

**Fix.** That fix is [undone](../snakemake.md#hard-links), and its bugs are open again.

**Test.** None of its own, since the record is gone.

**Found by.** An independent test of that fix.
