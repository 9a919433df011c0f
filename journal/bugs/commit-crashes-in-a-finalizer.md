# A commit could crash Python 3.11 or 3.12 if a file was left open and another thread's function ended at that moment

**Showed.** Only in a program that was built for it, with a segmentation fault. A file is left open for its commit to close, and the committing thread's variables do not account for it. The variables of another thread's function are then read,
for the second time. One that has changed meanwhile had a finalizer, and that function ends while it runs. The crash comes before the commit, so nothing is published.

**Cause.** `frame.f_locals` refreshes a copy of the variables, which drops the old values and so runs their finalizers. Python then goes on reading a frame that is gone. 3.10 and 3.13 do not.

**Fix.** On those two versions the variables' addresses are read from the frame itself, by `ctypes`, each within one step. That copies nothing and drops nothing, so no finalizer runs.
[Turning the collector off](commit-crashes-in-a-collection.md) had been tried first, and does not help.

**Test.** `test_a_thread_may_end_at_any_finalizer_while_its_variables_are_counted`, in `integrations/python/tests/test_collector.py`, is no longer expected to fail. Without the fix its program crashed five times of five on
3.11 and on 3.12. With it, it ends well on 3.10 to 3.13.

**Cost.** The package relies on two offsets in the frames of CPython 3.11 and 3.12. They were checked against the headers of 3.11.2, 3.11.7 and 3.12.1.

**Attempt to break it.** An independent tester committed files that another thread held, for 40 s on each of Python 3.10.13, 3.11.2, 3.11.7 and 3.12.1, while threads ended and finalizers gave way: nothing crashed, and no sound commit was refused. Python 3.13.0 crashed, four times of four, if another thread dropped an unfinished generator, and an earlier stress program crashed it before this fix too ([commit-crashes-beside-a-generator](commit-crashes-beside-a-generator.md)).

**Found by.** The author of the fix for the crash in a collection.
