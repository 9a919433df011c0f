# A `writev` of over 256 parts can be torn by another append

**Gone** with [the new mount](../versioned-mount.md), by its rule 3. The test is `mount::races::appends_of_many_parts_from_two_mounts_land_whole`. What follows is about the old mount.

**Showed.** Two mounts appended records of 4,000 bytes in 400 parts, under `O_DSYNC`. 74 of 80 were interleaved. With 200 parts none was.

**Cause.** The kernel gives each part a page of its own in a request, and sends at most 256 in one. Nothing says that another request of the same call follows.

**Fix.** None, and none was tried. The mount could learn the call's length from `/proc`, where it may trace the writer, but would have to look at nearly every append and keep the file from committing in between.

**Test.** `bugs/open/writev-append-is-torn`.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** An independent tester of the clients.
