# A failed transaction of a cache or of `DirFileSystem` committed

**Showed.** What was written or removed within `with wrapper.transaction` stayed after the block had failed. `simplecache` deferred its files, but uploaded them one by one, even those that were still open.

**Cause.** Those transactions only set a flag on the wrapper.

**Fix.** A change is refused while that flag is set. `simplecache`'s files go up in one transaction. A real transaction cannot be begun for a wrapper without patching it, since nothing tells us of the block's end.

**Cost.** Such a program must use `wrapper.fs.transaction`. While a cache has a transaction, changes on the filesystem beneath it are refused too. Folders that fsspec makes for a file stay.

**Test.** `test_wrappers.py`.

**Found by.** An independent test of the clients, as a lead.
