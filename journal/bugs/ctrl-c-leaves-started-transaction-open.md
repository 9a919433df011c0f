# Ctrl-C can leave open an fsspec transaction that no `with` of its own ends

**Showed.** The interrupt came just as an `ExitStack` or `end_transaction` began to end the transaction, and the program caught it. Its later writes by that filesystem
returned, and were never saved. So it was with `with spec.start_transaction()`.

**Cause.** As for [a plain block](ctrl-c-leaves-fsspec-transaction-open.md), whose fix watches only what a `with` statement holds.

**Fix.** `with spec.start_transaction()` is now watched as it ends too. The rest remains open, and has no fix. Python raises the interrupt before the first line of
`end_transaction` or of the stack's `__exit__`, so nothing has changed: the stack is still in its variable, with our method on it. That is just the state of a sound
program that caught Ctrl-C in the middle of its transaction and goes on with it, whose writes must not commit by themselves.

**Test.** `test_ctrl_c_leaves_no_transaction_open_however_it_was_begun`, in `python/tests/test_sound_programs.py`. Its first case failed without the fix, and the other
two are expected to fail.

**Cost.** None.

**Attempt to break it.** None yet.
