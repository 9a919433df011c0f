# A Python file that was never written counts as lost (open)

**Showed.** A program opened a file with `r+b`, only read it, and never closed it. It exited 1.

**Cause.** [A dropped file is now a loss](dropped-file-gives-only-a-warning.md), whether or not it was written.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/unwritten-python-file-counts-as-lost), which is expected to fail.

**Found by.** [An independent test of the connectors' fixes](../reviews/connectors-fixes-0.9.0.md).
