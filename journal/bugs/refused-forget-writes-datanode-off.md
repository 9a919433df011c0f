# A refused `forget` had written the datanode off all the same

**Showed.** `admin forget` exited 1, which means that nothing changed. Yet the datanode's copies had left the rows, and repair had begun within the grace.

**Cause.** It wrote the datanode off before it looked for a reason to refuse.

**Fix.** It looks at every block first. If it is refused later, since another datanode has stopped meanwhile or a probe has found a loss, it exits 3.

**Test.** `a_refusal_to_forget_a_datanode_changes_nothing` failed without the fix. The reproduction now exits 0. The exit code 3 has no test.

**Cost.** It reads the blocks' rows twice, and repair begins only after the first time.

**Attempt to break it.** An independent tester reran the reproduction, which passed. With another holder just paused, or its files just removed, `forget` exited 3 and said that the datanode was written off, and the file was whole once that had returned. Twelve more forgets under load, three with a coordinator restart, lost nothing.

**Found by.** The independent [check of the promises](../runs/promise-checks.md).
