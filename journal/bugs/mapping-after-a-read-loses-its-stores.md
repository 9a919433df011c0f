# A late mapping of pages that were read loses its stores in silence

**Showed.** A program opened a file, and another mount wrote it. The first then read it, mapped it and stored, and exited 0.

**Cause.** Its `read` had put the page back in the cache, so the mapping asked for nothing that could be refused.

**Fixed in part.** Pages that were read without the lease are dropped when their process asks for the file's stat. Python does that before every `mmap`, and so does any program that maps a whole file. The first touch then gets `SIGBUS`.

**Cost.** Such a descriptor fetches its pages again after each `fstat`.

**Why the rest stayed open.** If the size is known already, no request comes between the read and the store. The read must succeed, since an open file keeps its version, and the lease must have gone, since an idle holder gives way. These ways were weighed, and none was built:

| option | why not |
|---|---|
| Drop the page as the read is answered | The drop races with the program, which is awake first. |
| Direct I/O for every descriptor that can be mapped for writing | The kernel then drops all pages at each `mmap`, which would close this. It needs Linux 6.6, and every such read would pin its buffer, which brings back [a wider loss](read-into-a-mapping-is-lost.md). |

**Also tried and undone.** [Merging such stores](../merged-stores.md) with the newest version, in two forms. And [a signal at `munmap`](../merged-stores.md#a-signal-at-munmap), which killed sound programs, and missed Python's and those that exit with their mapping.

**Fix.** A node that can be written in place has pages only under the lease, so the `read` takes the lease and moves the node on. See [the design](../live-inode.md).

**Test.** `mount::late_mappings::one_of_a_changed_file_shows_the_newest_version_and_takes_stores_however_it_is_made`.

**Found by.** An independent test of [the fixes to the mount](../mount-rules.md).
