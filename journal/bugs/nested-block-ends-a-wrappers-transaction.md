# A nested block ends the transaction of `filecache` or `DirFileSystem`

**Showed.** After an inner `with wrapper.transaction`, the outer block's `rm` took effect at once, and outlived its abort.

**Cause.** fsspec's own transaction clears `_intrans` at the inner block's end, and that flag is all by which we know to refuse.

**Fix.** When we meet a `filecache` or a `DirFileSystem`, it gets a transaction that follows [the rule of `spec.transaction`](refused-nested-transactions-end-commits-the-outer.md): an inner one is refused, and the block stays as it was. Two nested blocks never ended well, since the outer one's end raised `AttributeError`.

**Still open** for a wrapper that is given another ready wrapper, if its block begins before its first call on us, since it then has fsspec's own transaction. So has `blockcache`, which cannot read from pactfs at all. A block within a `start_transaction` takes that over, and ends it.

**Ended in 0.8.0.** [Caches now only read](../caches-only-read.md), and a wrapper's transaction is refused as it begins.

**Test.** `integrations/python/tests/test_wrappers.py`.

**Found by.** An independent test of the Python package's fixes.
