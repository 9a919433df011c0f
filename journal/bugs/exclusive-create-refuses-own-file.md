# `O_EXCL` made a file and then said that it existed

**Showed.** While another mount kept renaming their folder, 14 of 1,179 new names were refused with `EEXIST`, and their files were left there.

**Cause.** That of [`one-open-makes-two-files`](one-open-makes-two-files.md). The second try found the first one's file.

**Fix.** The same. The open file then [follows its folder](writer-does-not-follow-moved-folder.md).

**Test.** The same. The reproduction exits 0.

**Cost.** None.

**Attempt to break it.** An independent tester reran the reproduction, and none of 2,180 new names was refused. The same change causes [new-file-cannot-be-read](new-file-cannot-be-read.md).

**Found by.** An independent tester of the clients.
