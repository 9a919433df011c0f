# A job was called stale for a link that it had made, copied or moved something through

**Showed.** Random jobs, beside which nobody changed anything, were called stale. One read a file and later put a link in its place. Another ran
`cp -r` on a link to a folder in which it also wrote. A third moved a file by way of a link, read it, and made another by the real path.

**Cause.** A record held real paths, but its questions followed links again, and some of its paths still had a link on the way. The job's writes are
known only by their real paths.

**Fix.** A look at what a link leads to is recorded as a look at that name itself. A tree is recorded where it really is. Paths that go past a committed
link are left out, since the one that follows the link is there too.

**Test.** `a_job_is_not_stale_for_links_that_it_copies_or_puts_in_place_of_what_it_read` failed without the fix. The same random jobs were then up to date,
but for [some that were fixed later](own-move-onto-listed-name-makes-job-stale.md).

**Cost.** None. As before, `cp -r` of a link counts as reading the tree that it leads to.

**Attempt to break it.** [A second independent review](../reviews/late-fixes.md) read it and reran the random jobs, and found nothing more about links.

**Found by.** An independent review; see [staleness-fixes](../reviews/staleness-fixes.md).
