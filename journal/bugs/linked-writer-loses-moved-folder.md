# A writer did not follow its folder if the file had had another link

**Showed.** A backup link of an open file was looked at and removed, and the file's folder was moved. `close` failed with `ESTALE`.

**Cause.** Only the folder of the name seen last was followed. And a name was forgotten when only its folder had moved.

**Fix.** The folder of each name is tried, and one by which the file is open is not forgotten.

**Test.** `mount::moved_folders::a_file_follows_its_folder_though_it_is_linked_or_mapped_or_that_keeps_moving`. The reproduction exits 0.

**Cost.** None.

**Attempt to break it.** An independent tester moved a linked writer's folder and removed its other link on either mount, and the writes arrived. They were lost if the other link's folder moved and the writer's own name was then removed (moved-link-is-forgotten). The name that is now kept also makes `sendfile` see growth only once a second, if another mount has removed it (lost-name-slows-growth).

**Found by.** An independent tester of the mount's fixes.
