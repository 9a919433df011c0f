# A job that had read two versions of a file was called up to date, because a task had moved it

**Showed.** `setup` read a table, somebody else overwrote it, a map moved it, and a reduce read it there. The result held both versions, and `job run` said that
it was up to date.

**Cause.** Two versions at one path show that somebody has meddled. But a version that was also seen elsewhere was left out, since the job might have brought it
there.

**Fix.** It counts wherever it was seen before any task had put anything at that path.

**Test.** `a_change_to_what_a_task_has_read_is_not_hidden_by_a_later_task_that_moves_it` failed without the fix.

**Cost.** None. [A file that is moved twice](twice-moved-file-hides-anothers-change.md) was still missed.

**Attempt to break it.** An independent one did. A removal was still hidden where a task had read a file and a later one moved its folder. The logic has been [replaced](moved-folder-hides-anothers-replacement.md), and this test still passes.

**Found by.** An independent review; see [late-fixes](../reviews/late-fixes.md).
