# `put -r` of 45,000 files always failed under `run`

**Showed.** It said that there were too many operations for one request.

**Cause.** Under `run` a tree is one step. Every request kept half of its room for receipts, though only those of a commit carry any.

**Fix.** A request that does not commit may use nearly all of the room, which is enough for about 60,000 small files. A step is still one
request, so a tree of more entries than that, which could commit by itself, is refused under `run`, and nothing changes.

**Test.** `a_tree_that_fits_in_a_transaction_can_be_put_under_run` fails with the fix taken out. The reproduction now exits 0.

**Cost.** None: the coordinator's limit is as it was.

**Attempt to break it.** An independent review reran the reproduction, and read the fix. It did not try trees near the new limit.

**Found by.** The independent reviews of `e9bd3a6`.
