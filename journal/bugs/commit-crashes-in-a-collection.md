# A commit could crash Python 3.11 if another thread ended during a collection

**Showed.** A program made a thread end at each collection in turn, while the check that a commit makes of a file that was left open ran. It had a segmentation fault. Three runs of 12 s that left it to chance did not crash.

**Cause.** The check walks every thread's frames. Python 3.11 allocates while it holds a bare pointer to a frame, a collection starts, a finalizer lets that frame's thread run, and the frame is gone.

**Fix.** Each step to a frame's caller, and each look at its variables, is made with the collector off. The committing thread's own frames come first, so the others' are read only if those do not account for the file.

**Test.** `test_a_thread_may_end_at_any_collection_while_its_variables_are_counted`, in `integrations/python/tests/test_collector.py`. Its program crashed without the fix, and ends well with it on 3.10 to 3.13.

**Cost.** None.

**Attempt to break it.** Its author found that [a finalizer can also run with no collection](commit-crashes-in-a-finalizer.md). An independent review committed files that other threads held, for 30 s on each of
Python 3.10 to 3.13, while threads ended and finalizers gave way all the time. Nothing crashed.

**Found by.** An independent attempt to break [an earlier fix](commit-freezes-python.md).
