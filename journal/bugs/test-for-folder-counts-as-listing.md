# Testing for a folder before making it counts as listing it

**Showed.** A task runs `[ -d logs ] || mkdir logs` on its mount, and somebody later puts a file there. The job is stale, though a fresh run would read the same. `4fc7029` called it up to date.

**Cause.** It is the price of [another fix](made-folder-hides-missed-name.md). While `logs` is missing, the kernel asks the same for `[ -d logs ]` as for `cat logs/x`, and after the latter a new `logs/x` must make the job stale.

**Fix.** Open. Nothing that the filesystem is asked tells the two apart, and a false refusal is the safe side.

**Test.** `bugs/open/test-for-folder-counts-as-listing`.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** An independent review; see [staleness-fixes](../reviews/staleness-fixes.md).

## The fix

The rule has changed: only rows that a task read count. So the name that `cat logs/x` wanted while `logs` was missing no longer counts either. See [rows-that-tasks-read](../rows-that-tasks-read.md). The test is now in `jobs/moves.rs`.
