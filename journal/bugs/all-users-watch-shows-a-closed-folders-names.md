# With `--all-users`, a watch shows the names in a closed folder (open)

**Showed.** Any account could put an `inotify` watch on another's folder of mode 700, and was told of each name that was used there on that mount.

**Cause.** The kernel checks a watch only by `inode_permission`, which FUSE grants with no request unless the mount has `default_permissions`.

**Why it is open.** With that option the kernel would judge every call by this machine's groups, and refuse what the cluster's groups allow. That was not tried.
Nor is there a rule for lookups that ends it. An account that may not search the folder could be given a stand-in node, as for a FIFO. But the kernel keeps one node for each name, so it would then drop the owner's, and `getcwd` would fail below it.

**Test.** `bugs/open/all-users-watch-shows-a-closed-folders-names`.

**Found by.** An independent test of the clients.
