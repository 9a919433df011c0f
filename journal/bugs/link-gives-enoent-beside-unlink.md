# `link` can fail with `ENOENT` while another link of the file is being removed

**Gone** with [the new mount](../versioned-mount.md), by its rule 4. The test is `mount::races::a_link_is_made_beside_the_removal_of_another_and_stats`. What follows is about the old mount.

**Showed.** On one mount two processes each linked a file and removed their link, and two asked for its stat. Within a few hundred rounds `link` said that the file did not exist.

**Cause.** By reading. After an `unlink` the kernel takes one from its own count of links. If a stat has told it the new count first, that makes 0, and it refuses to link such a file.

**Fix.** In part. The kernel disregards a stat that is answered after it has finished the removal, so on an everyday mount, for 50 ms, other threads' stats of that file wait. In a transaction they do not, since that [gave old sizes](delayed-stat-hides-commands-append.md). The script had failed in ten runs of ten, and then passed in ten of ten, with about 170 rounds each.

**The rest is open**, though we have not seen it: a remover that stalls in the kernel for longer. The kernel does not say when it has finished. To show the old count would be a wrong answer too.

**Test.** Only `bugs/open/link-gives-enoent-beside-unlink`, which timing decides.

**Cost.** That wait.

**Attempt to break it.** An independent tester saw no `ENOENT` in 142 rounds of linking and removing by three processes beside two that kept calling `stat`. But under `run --mount` the delayed stat made about half of 200 reads miss a command's append, against at most 2 before the fix (delayed-stat-hides-commands-append).

**Found by.** An independent tester of the clients.
