# A job with `replace = true` destroyed a file that was made in a folder while its task was moving that above the output

**Showed.** With the output `/new/out`, a task ran `mv /raw /new`. Before it committed, somebody stored `/raw/out/f`. The job published over that file, and exited 0, on real processes.
Publication may remove what others put at the output's path, but nobody had named that path: the task brought the file there.

**Cause.** [The check](moved-folder-brings-files-under-replaced-output.md) looked at the task's snapshot, and what it found was not validated.

**Fix.** If the task has put an older folder on the way to the output, the walk of that path is validated, so the task conflicts and its next attempt is refused. A move also makes tasks that still write in that folder conflict.
A link would not, so a task that leads the path elsewhere through a link is refused.

**Test.** `what_another_makes_in_a_folder_that_is_being_moved_above_the_output_is_not_missed` and `no_link_may_lead_the_outputs_path_elsewhere` failed without the fix. In the script that showed the bug, the job now fails and the file stays.

**Cost.** One more walk of a path for each commit of such a job. A link on the way to an output that may be replaced must be made before the job is submitted.

**Attempt to break it.** An independent review ran sound jobs with `replace = true` on real processes. Their tasks made the output's parents, by command and on a mount, wrote beside it through an older link, changed its parent's mode, and moved a folder above it. All published.
One that [made a link on the way again, unchanged](remade-link-above-output-is-refused.md), was refused. The race itself was not run again.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
