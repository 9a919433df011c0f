# The reader of a removed file saw zeros where another had written

**Showed.** A file held `old`, another client appended `new`, and a descriptor that had been idle wrote `!` after that. If the file was removed just after
that commit, its readers saw `old`, three zeros and `!`, which it never held. An independent review found it.

**Cause.** The mount [repeats its own writes](rename-just-after-commit-fails-reader.md) in its readers' snapshot. It renewed that first only for appends,
so for other writes and for truncations it could be of any age.

**Fix.** It asks for a stat before every commit that may have to be repeated, but for a truncation to nothing.

**Test.** `mount::late_answers::readers_of_a_removed_file_find_no_hole_where_another_had_written` failed without the fix, and passes now.

**Cost.** One more request for each commit to a file that is open for reading on that mount. What others commit between that request and the commit is
still missing for such readers, as `docs/guides/mount.md` says. That gap is a round trip and the upload of the last block, or an outage if one falls there. The request was at first [given up after a second](slow-answer-shows-a-hole.md).

**Attempt to break it.** An independent review looked for writes that the new request could lose. It made a write, a store through a mapping and a truncation, each just as another client appended, renamed, removed or replaced the file,
or while all namenodes were paused for longer than that request waits. Every change that was acknowledged was in the file if that still had a name, and no reader saw a hole. The truncation of a file that had lost its name failed with `ESTALE`.

**Found by.** An independent review; see [mount-fixes](../reviews/mount-fixes.md).
