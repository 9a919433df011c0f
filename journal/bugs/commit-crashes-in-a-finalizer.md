# A commit can crash Python 3.11 or 3.12 if a file was left open and another thread's function ends at that moment

**Showed.** Only in a program that was built for it, with a segmentation fault. A file is left open for its commit to close, and the committing thread's variables do not account for it. The variables of another thread's function are then read,
for the second time. One that has changed meanwhile had a finalizer, and that function ends while it runs. The crash comes before the commit, so nothing is published.

**Cause.** `frame.f_locals` refreshes a copy of the variables, which drops the old values and so runs their finalizers. Python then goes on reading a frame that is gone. 3.10 and 3.13 do not.

**Fix.** None. [Turning the collector off](commit-crashes-in-a-collection.md) was tried and does not help, though reading the committing thread's frames first makes it rarer. The rest was only thought through. The old values cannot be reached without that refresh.
Emptying the copy after each look would unbind the variables of a thread that is being traced. Not reading other threads' variables would refuse sound commits, and not counting references would
[publish half a file](commit-publishes-file-that-a-library-holds.md).

**Test.** `test_a_thread_may_end_at_any_finalizer_while_its_variables_are_counted`, in `python/tests/test_collector.py`, is expected to fail. It may also pass, since reading freed memory need not crash.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
