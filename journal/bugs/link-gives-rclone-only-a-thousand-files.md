# rclone fetched part of a link's folder, and exited 0

**Showed.** It got 1,000 of 1,200 files. It also passed over a link to a folder, and a file that the link may not read.

**Cause.** The page ended in a link to the next, which rclone does not follow. It also skips any name whose HEAD fails.

**Fix.** The page is streamed whole. A link to a folder has its slash. The HEAD of a closed file gives what the page does, so that its GET fails aloud.

**Cost.** Over HTTP/1.0, which cannot tell a page that broke off, a folder of over 4,096 names is refused. rclone still skips a name whose HEAD meets an outage or the rate limit.

**Test.** `test_a_links_page_has_all_of_its_folder`, `test_rclone_gets_all_of_a_link_or_fails` in `verify/gateway`, which failed before.

**Found by.** An independent test of the gateway.
