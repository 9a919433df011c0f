# Stalled downloads passed the gateway's bound on memory

**Showed.** 250 took 2.8 GiB.

**Cause.** With no room in the shared budget each still held two windows of 4 MiB.

**Fix.** It then holds one of 2 MiB, and fetches the next once that is sent. They now take 1.4 GiB.

**Cost.** Downloads are slower while that budget is used up.

**Test.** `test_stalled_downloads_hold_a_few_mib_each` in `verify/gateway`, which failed before.

**Found by.** An independent test of the gateway.
