# A link by descriptor fails with `ENOENT` after another mount's move or removal

**Gone** with [the new mount](../versioned-mount.md), by its rule 6. The test is `mount::moved_folders::an_open_file_can_be_linked_after_its_folder_has_moved_or_another_link_has_gone`. What follows is about the old mount.

**Showed.** `ln -L /proc/self/fd/N` failed though the file had its name, after another mount had moved its folder, or had removed another link that this mount saw last. Neither showed if the same mount made the change, or after a pause of 7 s. Nothing is lost. `654ad15` shows it too.

**Cause.** By reading: `Tree::link` takes the first name that the mount remembers for the file. With a descriptor there is no lookup to renew that name, so it is stale until something else does, probably the poll of open files.

**Fix.** None, and none was tried. `link` might find the file again and try once more, as a commit of its writes does.

**Test.** `bugs/open/link-by-descriptor-gives-enoent`. Timing decides whether it shows.

**Cost.** None.

**Attempt to break it.** None yet.

**Found by.** An independent tester of the mount's fixes.
