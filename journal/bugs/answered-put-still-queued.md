# A datanode said that a put which it had answered was still queued

**Showed.** `tickets_expire_by_the_time_that_orders_and_other_tickets_teach` failed in two of eight runs of the suite on a busy machine.

**Cause.** A lane answered a put, and stopped counting it only when it began its next group. No client asks after a put that it has had answered, so none was harmed.

**Fix.** A put is counted for just as long as its caller waits. This is carried over from [the unreleased work](../unreleased-work.md).

**Test.** `a_part_that_has_been_answered_is_not_said_to_be_queued` failed without the fix, and passes with it. The test of tickets is unchanged. `a_block_is_said_to_be_queued_for_just_as_long_as_it_awaits_the_disk` now demands at once what it used to wait for.

**Cost.** None.

**Attempt to break it.** An independent review only read the fix and its tests. The count is given back on every way out of a put, a refusal
and a dropped call included.

**Found by.** The project's own tests.
