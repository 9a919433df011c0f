# Maps' output on a worker's disk fails another user's batch script (open)

**Showed.** Alice's maps left a tenth of a scratch disk free. Bob's script needed a fifth, and failed for a full disk. By reading, a task fails so too if the output's owner has no quota left to store it.

**Cause.** [Held output gives way](held-runs-fill-scratch-and-fail-tasks.md) when a task meets a full disk, but not when a script does.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/held-runs-fail-a-script), which is expected to fail.

**Found by.** Reading, while that bug was mended.
