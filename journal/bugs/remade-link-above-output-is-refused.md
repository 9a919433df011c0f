# A task that made a link above its job's output again, unchanged, was refused

**Showed.** With `replace = true` and the output `/link/out`, a task removed `/link` and made it again with the same target. It was refused for leading the path elsewhere. The same job publishes if the output exists already, and did so at `4fc7029` in any case. An independent review found it.

**Cause.** [The check](file-made-in-moving-folder-is-replaced.md) took the path to be as before only if it led to the same thing, and here it led to nothing.

**Fix.** A link counts as untouched if the same name in the same folder was a link with the same target. The rest of the way is judged as it would be had the task left that link alone.

**Test.** `a_link_on_the_way_to_the_output_may_be_made_again_with_the_same_target` failed without the fix. The script that showed the bug exits 0.

**Cost.** None. A link whose target is spelt differently still counts as leading elsewhere while the output does not exist.

**Attempt to break it.** An independent tester ran 21 variants on real processes, and nothing was lost. While the output does not exist, it is still refused if one task removes the link and another makes it again, or if the link's folder is moved away and back. The race was not run.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
