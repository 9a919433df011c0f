# The k-mer example rounded counts of 2^31 and more

**Showed.** Under mawk, 4000000001 came out as `4e+09`.

**Cause.** mawk's `print` writes such numbers with six digits.

**Fix.** The script uses `printf` with `%.0f`.

**Test.** `large_counts_are_not_rounded` tries each awk that is installed. It failed without the fix, and the reproduction now exits 0.

**Cost.** None.

**Attempt to break it.** An independent review only reran the reproduction, which exited 0.

**Found by.** The independent reviews of `e9bd3a6`.
