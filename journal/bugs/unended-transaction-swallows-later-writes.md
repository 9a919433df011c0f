# An fsspec transaction that is never ended swallows later writes (open)

**Showed.** A function calls `start_transaction`, catches an exception that skips `end_transaction`, and goes on. Its later writes never commit, and only a warning at exit tells.

**Cause.** Until the exit it makes the same calls as a sound program that catches an error inside its transaction, and ends that later.

**At first** there was no fix, for that reason.

**Mended.** `start_transaction` is refused, with the way to do it. A program that calls `__enter__` by hand, or never closes its `ExitStack`, still holds an open transaction, as it would hold a lock.

**Test.** `test_a_transaction_that_no_block_would_end_is_refused_and_swallows_no_write`. That of `__enter__` by hand is expected to fail, in `test_open_bugs.py`.

**Found by.** Reading, while its family was mended.

**Two independent reviews** upheld this for the write. The second did not for the silence, which exiting 1 would end. That is left to try.

**Why no rule can decide it.** Take `start_transaction(); try: a() except: pass; write()`. One program goes on to `end_transaction()`, and the write must wait for that. The other ends there, and the write should have committed. Nothing differs before the write returns.

**Exiting 1** would tell of the loss, and `simplecache`'s transaction now does so. For ours it was [tried and undone](../python-without-guesses.md#a-file-that-is-lost-where-nothing-can-be-raised): programs leave a transaction open in order to drop it, and the reproduction of `fsspec-writes-escape-transaction` is one that must exit 0.
