# A nested block ends the transaction of `filecache` or `DirFileSystem` (open)

**Showed.** After an inner `with wrapper.transaction`, the outer block's `rm` took effect at once, and outlived its abort.

**Cause.** fsspec's own transaction clears `_intrans` at the inner block's end, and that flag is all by which we know to refuse.

**Fix.** None has been tried.

**Test.** `test_a_wrappers_failed_block_removes_nothing_after_a_nested_one` is expected to fail.

**Found by.** An independent test of the Python package's fixes.
