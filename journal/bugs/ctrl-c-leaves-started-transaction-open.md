# Ctrl-C can leave open an fsspec transaction that no `with` of its own ends

**Showed.** The interrupt came just as an `ExitStack` or `end_transaction` began to end the transaction, and the program caught it. Its later writes by that filesystem
returned, and were never saved. So it was with `with spec.start_transaction()`.

**Cause.** As for [a plain block](ctrl-c-leaves-fsspec-transaction-open.md), whose fix watches only what a `with` statement holds.

**Fix.** `with spec.start_transaction()` is watched as it ends too. `end_transaction` is now entered through C alone, by an object that aborts the transaction if it is dropped before that has ended.
A transaction that is entered through an `ExitStack` or a `contextmanager` notes the `with` statement outside. Once that is over, the next call on its thread aborts it, and goes on outside.

**A part remains open.** A wrapper of the program's own may be interrupted as its `__exit__` begins. That has no fix: a wrapper that keeps its transaction for its next block makes the very same
calls, and its writes must not commit by themselves. The same holds for an interrupt between `start_transaction` and the block or call that would end it.
Also, until the interrupted thread next uses pactfs, other threads' writes through that filesystem still join. They cannot safely judge its block: a pool on the same stack rightly writes while that unwinds,
and all that shows the unwinding is that thread's frames, which change as they are read. That was reasoned, and not tried.

**Test.** `test_ctrl_c_leaves_no_transaction_open_however_it_was_begun`, in `integrations/python/tests/test_sound_programs.py`. Six cases failed without their fixes, and the one with a wrapper of one's own is expected to fail.
`test_a_wrapper_of_ones_own_may_keep_…` is its sound twin. With real signals during a product of matrices, and the traceback kept, 45 of 45 later writes were lost before, and none on 3.10 to 3.13 after.

**Cost.** A transaction that is entered through an `ExitStack` or a `contextmanager` scans the heap as it begins.

**Attempt to break it.** An independent review found that a `contextmanager` whose traceback was kept, and an interrupt within `start_transaction`, left one open too. It wrote the fixes for those, for
`ExitStack` and for `end_transaction`.
An independent tester sent real signals as an `ExitStack`, a `contextmanager` and `end_transaction` ended, and later writes were saved; but with two such wrappers nested, or a `contextmanager` that calls `start_transaction`, they were still lost ([ctrl-c-leaves-nested-wrapper-open](ctrl-c-leaves-nested-wrapper-open.md)). The fix also caused a bug: if the transaction's stack is on a second one that is disarmed by `pop_all`, the transaction is aborted with no interrupt, and its later writes commit by themselves ([handed-on-stack-ends-transaction](handed-on-stack-ends-transaction.md)).

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
