# A page whose write the disk had lost passed its checksum, and files read as zeros

**Showed.** With one old page and its old checksum in its store, a coordinator answered with zeros, and a copy committed them to the sound replicas.

**Cause.** Our checksum covers a page's number and bytes, but not its age. redb keeps each page's checksum in its parent, and does not look at it as
it reads.

**Fix.** `store/src/engine/expected.rs` holds what each page must be: the sum that this process wrote, or the one in the parent that it has checked,
up to the header. Every read from the disk is held against that. Nothing is walked at a start.

**Test.** `a_page_whose_write_was_lost_with_its_checksum_is_never_served` in `store/tests/store/last_copy.rs` loses each page of a flush in turn. It
failed without the fix. The reproduction exits 0.

**Cost.** Twelve bytes of memory for each page of 4 KiB, and a second hash of a page when it is first read. We did not measure the time. The store now
knows the layout of redb's pages, so a release of redb that changes it will fail every test that reopens a store.

**Attempt to break it.** An independent review checked that the reproduction still finds a page to lose, without which it exits 2, and read the check
for races with writes and with a file that shrinks. It found nothing.

**Found by.** The independent reviews of `e9bd3a6`.
