# Closing fsspec's zip filesystem did not save its archive

**Showed.** `fsspec.filesystem("zip", fo="pactfs://...", mode="w")` was filled and closed. Nothing was saved, and only a warning said so, as it was collected. Mode `a`
raised `ValueError` for a new archive, as `zipfile` did for any very short file.

**Cause.** It closes the file beneath only in its `__del__`. And a seek before a file's start was no `OSError`, as it is on a disk.

**Fix.** Its `close` also closes a file of ours that it has opened. Such a seek raises `Invalid`, which is one.

**Test.** `test_closing_fsspecs_zip_filesystem_saves_its_archive` and `test_zipfile_can_look_at_a_short_file` failed without the fixes.

**Cost.** One more method of fsspec's is wrapped.

**Attempt to break it.** An independent review closed archives twice, with a member open, in transactions and against a rival, and each was saved or raised. It found that
[one on a cache, or named by a URL, was still lost](zip-on-cache-or-by-url-is-lost.md), and that [a dropped one published the file that it was given](finalizer-that-calls-exit-publishes.md). Both are fixed.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
