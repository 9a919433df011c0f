# A name in a moved folder was looked up as an earlier call had seen it

**Showed.** A thread failed to find `in/new` below a folder that another mount had moved. That was moved again, and `in/old` renamed to `in/new`. By a descriptor of
`in`, the thread then found `old` and not `new`. An independent review found it.

**Cause.** The kernel's second try at a path [keeps a snapshot of each folder](folder-swap-gives-enoent.md), until the request that ends the call. A call whose
lookup fails sends none, so the snapshots served that thread for another minute.

**Fix.** A failed lookup drops them, and so does `statfs`. If the kernel repeats that lookup and the folder has gone, it gets the same error. A mounted
transaction keeps none, since folders move within its one snapshot, and it finds them by number. [Some calls are left](path-descriptor-sees-old-folder.md) that end unseen.

**Test.** `mount::moved_folders::a_call_is_not_answered_from_what_an_earlier_one_saw_of_a_moved_folder` failed without the fix, and passes now.

**Cost.** None.

**Attempt to break it.** An independent review ended the first call in eleven ways. After `stat`, and after an `access`, `open` or `unlink` of a missing name, the next call was right. It was wrong after `readlink`,
as was known, and also after six calls that the kernel refuses by itself. Those [belong to the open bug](path-descriptor-sees-old-folder.md).

**Found by.** An independent review; see [mount-fixes](../reviews/mount-fixes.md).
