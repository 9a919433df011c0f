# A link or an empty folder that a task left in the folder above `$PACTFS_OUT` was thrown away

**Showed.** Tasks ran `ln -s` and `mkdir` in `$(dirname $PACTFS_OUT)`. Their jobs exited 0, and neither name was anywhere.

**Cause.** [The check](results-above-the-output-are-lost.md) took links and new folders to hold no results.

**Fix.** It makes no exception.

**Test.** `no_link_or_empty_folder_may_be_left_in_a_jobs_folder_outside_its_output` failed without the fix. Both jobs now fail, and say why.

**Cost.** A task that makes a scratch folder there must remove it.

**Attempt to break it.** An independent review ran sound jobs on real processes. Their tasks made a scratch folder there and removed it, copied and removed trees in the output, wrote to a removed file on a mount, removed in reduces what maps had made, and stored 30,000 files. All published.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
