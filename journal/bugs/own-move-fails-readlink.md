# With `--max-age`, `readlink` failed while its own mount moved a folder above the link

**Showed.** Three programs renamed the folders above a symbolic link without pause. Of about 1,000 calls to `readlink`, or opens through the link, 1 to 3 got `ESTALE`. 0.6.0 has it too.

**Cause.** `check_trusted_name` worked out a path and sent it without holding [its folders' locks](waiting-move-stalls-its-mount.md). `link` calls it too.

**Fix.** It takes them. So does the question whether a link in a shared folder was planted, which had the same gap.

**Cost.** Those calls wait for a move of a folder above the link, as others do.

**Test.** `mount::max_age::a_link_can_be_read_while_its_own_mount_moves_the_folders_above_it`.

**Retested.** An independent test traced no new bug to this fix. It found an older one in the same check: [a link that another client replaces gives `ESTALE`](swapped-link-gives-estale-with-max-age.md).

**Found by.** An independent test of the fixes to the mount.
