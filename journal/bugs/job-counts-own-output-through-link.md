# A job took in its own earlier output if a link lay on either path

**Showed.** With `replace = true`, each run counted every record once more.

**Cause.** The paths were compared as they were spelt.

**Fix.** If the output exists, the planner resolves the links on each input file's path, and fails the job if one leads through the output. Comparing
files' inodes would have refused a job that makes hard links to its input.

**Test.** `a_job_does_not_take_in_its_own_output_through_a_link`. It failed without the fix, and the reproduction now exits 0.

**Cost.** Planning a job whose output exists takes one more lookup for each folder and link of its input.

**Attempt to break it.** An independent review read the fix and its test, and reran the reproduction, which exited 0. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
