# Namenodes gave up half of `spare-room`, and still could not vote

**Showed.** In [the run whose disks were filled by statuses](failed-jobs-statuses-use-up-reserve.md). All three gave it up, each failed a flush within 0.1 s, and no view was proposed in the next 28 s.

**Cause.** By reading. The log took its share of that room at once, before a flush could. But the writer learns of room only by a try of its own, which demanded a MiB more. If the flush came between the two, that failed for ever.

**Fix.** Room that the log has found since it was last full is enough (`reserve` in `replica/log/mod.rs`).

**Test.** `room_that_has_been_found_is_not_looked_for_again` in `replica/src/log/tests.rs`, which failed without the fix. The race itself was not reproduced.

**Cost.** None.

**Attempt to break it.** An independent review read it, and found nothing: a write that fails marks the log full, so the writer's next try is a real one unless room has been found since.
The tests of full disks passed eight times of eight. The race was not reproduced.

**Found by.** An independent review; see [namenodes-fixes](../reviews/namenodes-fixes.md).
