# A sync deleted its copy of a folder that had been closed

**Showed.** `aws s3 sync --delete` exited 0.

**Cause.** A closed folder was listed as an empty one. A link into one, and a folder whose key passed 1,024 bytes, were left out.

**Fix.** The page that comes to a closed folder fails, and says how to list the rest. The other two are listed. Other users' drafts and staging folders are left out.

**Cost.** A bucket with a closed folder can be listed only by delimiter or by prefix.

**Test.** `test_a_closed_folder_fails_the_listing_that_would_show_it_empty`, `test_a_link_into_a_closed_folder_is_still_listed`, `test_keys_that_are_too_long_to_fetch_are_listed`, `test_anothers_unfinished_work_fails_no_listing` in `verify/gateway`, which failed before.

**Found by.** An independent test of the gateway.
