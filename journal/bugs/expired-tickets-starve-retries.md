# Uploads whose tickets had expired together gave up on healthy datanodes

**Showed.** A crowd on two cores failed with "two datanodes could not be written to".

**Cause.** Only resends to the coordinator refilled the retry budget. So thousands of uploads tried again at 20 a second, and the last ran out of time.

**Fix.** An upload or read that succeeds at a later try refills it too. This is carried over from [the unreleased work](../unreleased-work.md).

**Test.** `thousands_of_blocks_whose_tickets_expired_together_are_all_stored` failed with that message without the fix, and passes with it. The crowd was not run again.

**Cost.** None.

**Attempt to break it.** An independent review only read the fix, and ran its test on two cores.

**Found by.** The project's own tests.
