# The scrubber never came back to old blocks while new ones were written

**Showed.** Rot in an old file was not found in minutes, on a datanode that held a few MiB.

**Cause.** New copies sort last, and a pass went on to the end of the store.

**Fix.** A pass ends where the store ended when it began.

**Test.** `scrubbing_comes_back_to_old_copies_while_new_ones_keep_coming`, in `crates/data/datanode/tests/datanode/orders.rs`. It
failed without the fix. The reproduction then passed.

**Cost.** None.

**Attempt to break it.** An independent review reran the reproduction, which passed. Beyond that it only read the code, and found
nothing.

**Found by.** The independent reviews of `e9bd3a6`.
