# `[^U]*` picked exactly the files that it should have left out

**Showed.** A job read only `Undetermined.txt`, and `outputs` kept only `Undetermined.bam`. `/plate[1]/*.txt` read `/plate1`, though `/plate[1]`
existed.

**Cause.** The `glob` crate takes `^` for a member of the set. An input was tried as a name only as a whole.

**Fix.** One type compiles patterns for `input` and `outputs`. It reads `[^` as `[!`, and refuses classes such as `[:digit:]`, which the crate
misreads likewise. Each part of an input is tried as a name first.

**Test.** `globs_pick_what_they_would_in_a_shell_but_for_names_that_exist`. It failed without the fix, and the reproduction now exits 0.

**Cost.** One more lookup for each folder that a pattern is matched in.

**Attempt to break it.** An independent review read the fix and its test, and reran the reproduction, which exited 0. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
