# A task that makes a link above its job's output again, unchanged, is refused

**Showed.** With `replace = true` and the output `/link/out`, a task removed `/link` and made it again with the same target. It was refused for leading the path elsewhere. The same job publishes if the output exists already, and did so at `4fc7029` in any case. An independent review found it.

**Cause.** [The check](file-made-in-moving-folder-is-replaced.md) takes the path to be as before only if it leads to the same thing, and here it leads to nothing.

**Fix.** Open, and not tried. It would have to compare the last folder that each walk reaches, and the names that remain. The refusal loses nothing, and a mistake in that check would.

**Test.** `bugs/open/remade-link-above-output-is-refused`.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
