# A sound gzip file was called damaged if it began as BGZF

**Showed.** Every job over `cat lane1.gz lane2.gz` failed, if the first came from `bgzip` and the second from `gzip`.

**Cause.** A file that began as BGZF had to be BGZF to its end.

**Fix.** A file that is one split goes on as plain gzip. One that has been split cannot, since no other split could find its place in that member, so
the job fails and says how to keep the file whole.

**Test.** `plain_gzip_may_follow_bgzf_unless_the_file_is_split`. It failed without the fix, and the reproduction now exits 0.

**Cost.** None.

**Attempt to break it.** An independent review only reran the reproduction, which exited 0.

**Found by.** The independent reviews of `e9bd3a6`.
