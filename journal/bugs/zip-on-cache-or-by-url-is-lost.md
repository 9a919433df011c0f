# A zip archive on a cache, or one that a URL named, was not saved when it was closed

**Showed.** `to_csv("zip://a.csv::pactfs://...", storage_options={"zip": {"mode": "w"}})` returned and saved nothing, with only a warning at a later collection. An archive on `simplecache` or `filecache` was not saved by its
`close`, and was saved when it was collected, even after a failure.

**Cause.** fsspec leaves both to the garbage collector, which cannot know whether the program had finished.

**Fix.** An archive's `close` closes a cached file too. To write a member by a URL raises `Invalid`, since nothing would close its archive.

**Test.** `test_an_archive_on_a_cache_…` and `test_an_archive_that_nothing_would_close_is_refused`, in `integrations/python/tests/test_layers.py`, failed without the fix.

**Cost.** One more method of fsspec's is wrapped. A program that wrote by such a URL, and closed the archive behind it or left that to a cache, must open the zip filesystem itself.

**Attempt to break it.** An independent tester wrote, appended to, closed twice and dropped archives on both caches, and wrote by `zip://` URLs with pandas and `open_files`. Each closed archive was saved, a dropped one left the old file, and each URL raised `Invalid`.

**Found by.** An independent review of the fixes to the Python package.
