# The last transaction number of a session could commit twice, and so free a block of another user's file

**Showed.** A user committed with the number 2^64-1, and another copied the file. An hour later that number was open again, and committed
the same block id a second time. The copy was lost, and removing it stopped every coordinator.

**Cause.** A renewal closes the numbers below one that it names, so it can never close the last. Forgetting took the last row of outcomes
for closed all the same. The commit then replaced the block's row, and with it the count of references.

**Fix.** An open session never forgets its last row of outcomes. Apart from that, a commit refuses a new block that already has a row.

**Test.** `the_last_number_does_not_open_again_when_outcomes_are_forgotten` and `a_block_that_has_a_row_cannot_be_committed_as_new`. Both
were seen to fail without the fix. The reproduction speaks a format of blocks that has since changed, so it can no longer tell. A first fix
refused the number outright; `the_coordinator_takes_any_transaction` uses it, and failed.

**Cost.** One more lookup in the sequencer for each new block.

**Attempt to break it.** An independent review carried the reproduction over to the new wire format, and it exits 0: the number commits
once, and is not open an hour later. It read the ledger for other numbers that could open again, and found none.

**Found by.** The independent reviews of `e9bd3a6`.
