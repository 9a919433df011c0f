# A busy mapping undid `pwrite`s to its page

**Showed.** While one process kept storing to a page, bytes that another wrote to it and synced were gone afterwards.

**Cause.** The page was read again just before the write landed, and later written back whole.

**Fix.** Only the bytes that differ from the page as served are written back: see [mapping-undoes-confirmed-write](mapping-undoes-confirmed-write.md).
A write also drops its pages once more before it is answered.

**Test.** `mount::coherence::writes_survive_beside_a_program_that_keeps_storing_to_their_page` failed on the program before the fix, and passes now.
The reproduction exits 0.

**Cost.** Writes and stores to one file that take turns cost a commit at each turn.

**Attempt to break it.** An independent review reran the reproduction and read the code. Its [random calls](../reviews/mount-fixes.md) on two mounts, with
and without faults, found no way back to this bug.

**Found by.** The independent reviews of `e9bd3a6`.
