# A writer lost its writes when another client moved its folder

**Showed.** After `pactfs mv` of a folder, a program that was writing a file in it got `ESTALE` from `close`, and a reader stayed at the old bytes.

**Cause.** Only requests about the folder itself followed it. An open file was sought at its old path alone.

**Fix.** When that is stale, an everyday mount finds the folder by its number, and tries again if the file is still in it. Writes are made again from their transcript. Over 64 MiB of them have none, so the mount looks
before it commits those, and they still fail with `ESTALE` if the folder moves just then.

**Test.** `mount::moved_folders::open_files_follow_their_folder`. The reproduction exits 0.

**Cost.** A few more requests each time that a file which another client has removed is polled, read or written.

**Attempt to break it.** An independent tester moved the folder of open files about 400 times during 36,000 operations while nodes were killed and paused, and no write or append was lost or doubled; files of 100 MiB also followed. It found three ways round the fix, each ending in `ESTALE`: two quick moves ([writer-loses-twice-moved-folder](writer-loses-twice-moved-folder.md)), one move of a file that has had another link ([linked-writer-loses-moved-folder](linked-writer-loses-moved-folder.md)), and one move before a mapping is first touched ([mapping-does-not-follow-moved-folder](mapping-does-not-follow-moved-folder.md)).

**Found by.** An independent tester of the clients.
