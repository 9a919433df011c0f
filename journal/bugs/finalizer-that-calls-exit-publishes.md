# A finalizer that called a file's `__exit__` published half of it

**Showed.** fsspec's zip filesystem was given an open file, and dropped half way. The half replaced a good file. So it did when a `__del__` closed an `ExitStack`.

**Cause.** An `__exit__` with no exception was trusted to be the end of a `with` block that had gone well.

**Fix.** Within a finalizer it counts as that finalizer's `close`, unless it is a generator that leaves its own block.

**Test.** `test_an_archive_that_is_dropped_…` and `test_nor_does_any_finalizer_that_leaves_a_files_block`, in `integrations/python/tests/test_layers.py`, failed without the fix.

**Cost.** The end of a file's block walks the stack once more.

**Attempt to break it.** An independent tester had finalizers end a file's block in five ways, by `__exit__`, an `ExitStack`, `weakref.finalize` and a cycle. The old package published the half each time and the new one never did, and a file that a `__del__` wrote whole was still saved.

**Found by.** An independent review of the fixes to the Python package.
