# Two lists could send two files to one place

**Showed.** `spec.copy([a, b], [c, c])` returned with only `b` at `c`. So did `get` and `put`, and so did `mv` if the two names were spelled differently or
one led through a link. `copy([a, b], [b, a])` lost `b`, and `mv([a, a], [b, c])` made only `c`.

**Cause.** Targets were compared only when we had worked them out from one name, or in `mv`, and then by their spelling.

**Fix.** Before anything changes, every call on several files finds where each source and target really is: its inode, or else its path with links
followed. It refuses if two files would go to one place, or if a source would be replaced before it is read. `mv` also refuses to move one name to two.

**Test.** The two `test_two_lists_never_…` and `test_a_put_never_…`, in `integrations/python/tests/test_places.py`. They failed without the fix, but for `mv` with one
spelling, which was refused already.

**Cost.** A call on several files first makes a `stat` for each name along each path, and in a transaction those count as reads. Different files cannot
be copied onto two hard links to one file in one call.

**Attempt to break it.** An independent review found [two ways in which `mv` still lost a file](fsspec-moves-replace-what-others-move.md), now fixed. It only read `copy`, `get` and `put`.

**Found by.** Not recorded. It was met while other bugs were being fixed.
