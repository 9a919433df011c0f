# Ctrl-C still left a transaction open within two wrappers

**Showed.** Later writes were lost after an interrupt at the end of a `contextmanager` that held an `ExitStack` or another, or that called `start_transaction`, and of a stack that had been filled before its `with`.

**Cause.** [The first fix](ctrl-c-leaves-started-transaction-open.md) watched only the innermost wrapper, and only a `with` that had begun.

**Fix.** Every `contextmanager` that is being entered is watched, for as long as its generator has not ended. A stack that is given a transaction also reports its later `with`, and so does its heir by `pop_all`.

**Test.** Four more cases of `test_ctrl_c_leaves_no_transaction_open_however_it_was_begun`, and `test_a_transaction_ends_with_a_generator_…`, in `integrations/python/tests/test_sound_programs.py`, failed without the fix. The reproduction then exited 0.

**Cost.** Two scans of the heap for each such wrapper. That `ExitStack` becomes an instance of a subclass.

**Attempt to break it.** An independent tester raised `KeyboardInterrupt` from a timer's signal in about 3,400 blocks of three nested `contextmanager`s and an `ExitStack`, on Python 3.11 and 3.13.0, and no later write was lost. On a heap of three million objects such a block took 0.4 to 0.6 s.

**Found by.** An independent tester of recent fixes.
