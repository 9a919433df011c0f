# An `imap` that began before a failed block has its later items refused (open)

**Showed.** All four writes of a `ThreadPool`'s `imap` raised `Invalid`, though they had nothing to do with that block.

**Cause.** Probably that [the refusal of what a failed block left in a pool](queued-url-outlives-failed-transaction.md) does not tell when an `imap` began.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/imap-that-began-before-a-failed-block-is-refused), which is expected to fail.

**Found by.** [An independent test of the connectors' fixes](../reviews/connectors-fixes-0.9.0.md).
