# Mappings and `sendfile` went on giving old bytes

**Showed.** Two seconds after a commit a mapping still showed the old bytes, on the same mount or another, while `read` gave the new.

**Cause.** Nodes of one file had pages of their own. And the kernel asks nothing while it has a page, so the mount never learned of other mounts'
commits.

**Fix.** A file has [one node](../mount.md#one-node-for-each-file-again) again, so the kernel keeps one size, one set of pages and the locks for all
programs on a mount. A file that has pages is polled every 20 ms, and they are all dropped when it has changed.

**Test.** `mount::coherence::mappings_and_sendfile_follow_commits` failed on the program before the fix, and passes now. The reproduction exits 0.

**Cost.** Fifty requests a second for each open file that has been mapped or sent, and at most 3,200 for a mount. Any commit to a file drops all its
pages, the mount's own too.

**Attempt to break it.** An independent review reran the reproduction and read the code. Its [random calls](../reviews/mount-fixes.md) on two mounts, with
and without faults, found no way back to this bug.

**Found by.** The independent reviews of `e9bd3a6`.
