# Two names of one symbolic link were restored as two links

**Showed.** The restored names had different inodes.

**Cause.** `Link` follows a symbolic link, so the restore did not use it for one.

**Fix.** It first expects the link's inode, as a mount does, and the link is then not followed.

**Cost.** Two requests for each such name.

**Test.** `two_names_of_one_symbolic_link_come_back_as_one`, which fails on release 0.4.0.

**Found by.** [An independent test of the ways back](../reviews/going-back.md).
