# A writer lost a link that it had made, if that link's folder had moved

**Showed.** A writer linked its open file into a folder, which another mount moved. It removed its first name, and `close` failed with `ESTALE`.

**Cause.** The mount found the link missing at its old path, and forgot it without following its folder. It spared only the names by which the file was open.

**Fix.** On an everyday mount an open file keeps every name that is found missing.

**Test.** `mount::moved_folders::a_writer_keeps_a_link_whose_folder_has_moved`.

**Cost.** Until it is closed, a file that has lost a known link goes on asking which of its names it has, which is one more request each time that its path is needed.

**Attempt to break it.** An independent tester ran 162 random histories of links, removals, renames and moved folders on two mounts around an open writer, before and after the fix. No write was lost or refused, and nothing failed that had worked before. It found an older bug: a link made by way of the descriptor fails with `ENOENT` after another mount has moved the folder or removed another link.

**Found by.** An independent tester of the mount's fixes.
