# A transaction was aborted in silence when a guard let go of its `ExitStack`

**Showed.** The stack was itself on a second one, which was disarmed by `pop_all`. Nothing was interrupted, yet later writes in the transaction committed one by one.

**Cause.** [The fix for Ctrl-C](ctrl-c-leaves-started-transaction-open.md) took any bound `__exit__` of the stack for that of a `with` statement.

**Fix.** One that any object, or a variable of that thread, holds does not count.

**Test.** `test_a_transaction_lasts_though_its_stacks_guard_has_let_go`, in `integrations/python/tests/test_sound_programs.py`, failed without the fix. The reproduction then exited 0.

**Cost.** A second scan of the heap as such a transaction begins.

**Attempt to break it.** An independent tester ran 20 sound programs on Python 3.11 and 3.13.0, with `pop_all`, reused and nested stacks, `AsyncExitStack`, decorators, unittest and a tracer. No transaction ended early or stayed open.

**Found by.** An independent tester of recent fixes.
