# A writer lost its writes when another client moved its folder

**Showed.** After `pactfs mv` of a folder, a program that was writing a file in it got `ESTALE` from `close`, and a reader stayed at the old bytes.

**Cause.** Only requests about the folder itself followed it. An open file was sought at its old path alone.

**Fix.** When that is stale, an everyday mount finds the folder by its number, and tries again if the file is still in it. Writes are made again from their transcript. Over 64 MiB of them have none, so the mount looks
before it commits those, and they still fail with `ESTALE` if the folder moves just then.

**Test.** `mount::moved_folders::open_files_follow_their_folder`. The reproduction exits 0.

**Cost.** A few more requests each time that a file which another client has removed is polled, read or written.

**Attempt to break it.** An independent tester found three ways round it, since fixed: [another link](linked-writer-loses-moved-folder.md), [a second move](writer-loses-twice-moved-folder.md) and [a mapping](mapping-does-not-follow-moved-folder.md).

**Found by.** An independent tester of the clients.
