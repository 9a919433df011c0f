# A commit could crash Python 3.13.0 while another thread dropped a generator

**Showed.** A file that another thread held was left open for the commit, while a third dropped unfinished generators. The process had a segmentation fault within seconds, before the commit.

**Cause.** That version's `f_locals` follows stale pointers in the frame of a generator that has been closed.

**Fix.** 3.13 now has its variables' addresses read [as 3.11 and 3.12 do](commit-crashes-in-a-finalizer.md), which follows none of them.

**Test.** `test_a_generator_may_be_dropped_before_its_variables_are_counted`, in `integrations/python/tests/test_collector.py`, crashed on 3.13.0 without the fix. The reproduction then exited 0.

**Cost.** The same two offsets are relied on in 3.13. They were checked against the headers of 3.13.0.

**Attempt to break it.** An independent tester ran the reproduction for 30 s on Python 3.13.0, and 20 programs with wrapped transactions and 964 blocks under interrupts, without a crash. It tried no other 3.13.

**Found by.** An independent tester of recent fixes.
