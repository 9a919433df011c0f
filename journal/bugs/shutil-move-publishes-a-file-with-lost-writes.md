# Python's `shutil.move` put a file with lost writes in place

**Showed.** `bzip2` passed a quota and exited 0. `sync` succeeded, and `shutil.move` replaced a good result by the empty file.

**Cause.** Only the rename was refused, which that library takes as its cue to copy. A first fix barred the refused process from reading every version, which [barred a file that had been mended](mended-file-stays-unreadable.md). A second barred only the version that lacked the writes, so another client's append lifted it.

**Fix.** That version stays barred. The one that the file had at the refusal, with whatever is appended to it, is barred for one `open`, which is the copy's. To have `sync FILE` go on failing after appends too was tried and undone, since a log then never synced again.

**Cost.** If another client had mended the file before the rename, the move fails once, as a plain rename does.

**Test.** `mount::losses::a_file_that_has_lost_writes_is_not_synced_or_put_in_place_by_a_copy` and `nor_is_it_put_in_place_by_a_copy_after_another_client_has_written_to_it`.

**Found by.** An independent test of the clients.
