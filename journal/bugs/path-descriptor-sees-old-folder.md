# After `O_PATH`, a thread can see a twice-moved folder as it was

**Gone** with [the new mount](../versioned-mount.md), by its rule 5, which makes it an error. The test is `mount::moved_folders::a_call_that_ends_with_no_request_leaves_no_old_folder_for_the_next`. What follows is about the old mount.

**Showed.** A thread opened a folder with `O_PATH`, on the kernel's second try. Another mount then moved it and made a file there, which the thread's next call
did not find by that descriptor. An independent review found it. It takes two moves within a minute, and no `stat` or `open` on that mount by that thread in between.

**Cause.** The second try keeps [a snapshot of each folder](lookup-answered-from-earlier-call.md) until its call ends. `O_PATH` ends with no request, and
`readlink` with one that also comes in the middle of paths. A call that the kernel refuses by itself, after its lookups have succeeded, ends with none either: a later review saw the same after
`mkdir` and `O_EXCL` of a name that is taken, after `rmdir`, `O_DIRECTORY` and a longer path that met a file, and after too long a name.

**Fix.** In part. Each snapshot is kept with the call that took it, as `/proc` shows that: its number, six arguments and place in the program. It serves no other call.
The script as it was then exits 0.

**The rest is open.** That takes the right to trace the thread, which a mount that is not root's lacks under `kernel.yama.ptrace_scope`. It also cannot tell two calls apart that have the very same registers, as when
a path's buffer and a descriptor's number are both used again, or those of io_uring. The kernel sends the same requests for `O_PATH` and a later call as for one slow call
along the whole path. If the name has since been removed from the moved folder, the first must not find it. The second must, or
[a path that exists in every commit](folder-swap-gives-enoent.md) would be missing again, which needs only one move. So no rule about requests can serve both. Not tried:
a shorter life for the snapshots, which would narrow this and widen that.

Two more ways were weighed, and not built. A lease like [those on files](store-of-an-outdated-byte-is-lost.md) would keep the folder from moving during a second try. But nothing tells us when these calls end, so whoever may
only search a folder could hold up its renames for a minute. Or a lookup could try the moved folder as it is now, before the snapshot. That would pass the script, but would still show removed names. And after only one move, a slow call
could open a file that was never at its path, such as one that is half written in a folder which has been swapped out and is being filled again.

**Test.** `mount::moved_folders::a_call_that_ends_with_no_request_leaves_no_old_folder_for_the_next`. `bugs/open/path-descriptor-sees-old-folder` now takes that right from its mounts.

**Cost.** Each lookup of a second try reads a file in `/proc`.

**Attempt to break it.** An independent tester opened or asked for the stat of a path about 8,400 times while a folder on it was swapped 336 times, and no call failed. The open reproduction still exits 1. It only read the part that tells one call from the next.

**Found by.** An independent review; see [changed-tests](../reviews/changed-tests.md) and [mount-fixes](../reviews/mount-fixes.md) and [second-fixes-workers](../reviews/second-fixes-workers.md).
