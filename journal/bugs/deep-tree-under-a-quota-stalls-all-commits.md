# A deep tree under a quota stalled all commits

**Showed.** Moving 50,000 nested folders into a folder with a quota held up another user's `put` for half a minute.

**Cause.** Each name that was counted climbed through every folder above it, and the budgets counted only names.

**Fix.** A change is added to its own folders, and then carried up once, in topological order. The other user's longest wait was then 0.8 s, in a debug build on a busy machine.

That alone left each step as long as the tree is deep, and a depth of a million would not have fitted in a batch. So a step of deferred work climbs 16,384 folders and stores the rest as a *carry*, in format 5.
A commit climbs 100,000. If it only frees, it leaves a carry too. If it adds, it is refused, since the quotas above have not been checked.
We did not bound the depth at `mkdir` and `mv`: that needs each tree's height, and stored trees may be deeper already.

**Cost.** A file more than 100,000 folders below a quota cannot grow. While any carry is on its way, `du` walks and `quota list` says "still counting". Counting a chain of N folders still takes about N²/16,384 rows in all, in the background.

**Test.** `depth::each_step_of_totalling_a_deep_tree_is_bounded_and_no_wrong_total_is_told`, in the namespace.

**Missed at first.** An independent test of the fix held another user up for 30 s with 300 one-byte appends to a deep file, through a hard link. Such commits now count as long ones, of which a user has one at a time. `depth::a_small_change_to_a_deep_file_is_known_to_take_long` tests that.

**Found by.** An independent test of transactions, on `caa620de`.
