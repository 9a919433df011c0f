# An import that waited through a restore published half a tree

**Showed.** The restore of the metadata undid some of its batches. It went on, published its draft without those files, and exited 0.

**Cause.** It trusted every batch that had been confirmed, and a new session does not say that the history is another.

**Fix.** `import`, `cp --at -r` and `backup restore` note the history's generation at the start. Each transaction that publishes checks it, and fails if it has changed. A second run compares afresh.
Besides, [no client of any kind commits again](../undone-commits.md) once a commit of its own has been undone.

**Cost.** A new request, made twice for each copy and once for each stage of a restore.

**Test.** `a_copy_that_waits_through_a_restore_publishes_nothing_until_it_is_run_again`, which failed before.

**Found by.** An independent test of the operator's tools.
