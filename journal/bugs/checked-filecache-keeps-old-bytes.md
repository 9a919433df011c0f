# A checked `filecache` kept old bytes under a new key

**Showed.** With `check_files=True` it gave old bytes for good if the file was replaced while `open_files` downloaded it, or, in fsspec 2024.12, after a download had failed.

**Cause.** The first asks for the key after the download. The second records the key before it, and the old copy stayed.

**Fix.** The first gets the key from before the download. For the second the old copy is removed as the key is given.

**Cost.** None.

**Test.** `test_a_file_that_is_replaced_as_many_are_downloaded_is_fetched_again` and `test_a_download_that_fails_leaves_no_old_bytes_under_the_new_key`.

**Found by.** An independent test of the clients.
