# A list of machines padded every number

**Showed.** `n[10-12,3]` named `n03`, so `--exclude` did not keep a script off `n3`. Slurm 22.05.8 gives `n3`. A second pair of brackets was not expanded.

**Cause.** The first number's width was used for all ranges.

**Fix.** Each range has its own width, and keeps its place. All brackets are expanded. It costs nothing.

**Test.** `machines_keep_their_zeros`.

**Found by.** An independent reading of the code.
