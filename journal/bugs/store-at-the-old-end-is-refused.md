# A store to a file's last page can be lost beside a displaced append (open)

**Showed.** By reading. A mount maps a file and appends to it, just after another client has appended. A store to the page that held the old end is then refused, and only `msync` and `close` tell.

**Cause.** The kernel has put the append at the old end, so `note_outdated_from` marks that page as outdated, with any store to it.

**Fix.** None has been tried.

**Test.** None. Three scripts did not show it. The last made 10,000 stores beside appenders on two mounts.

**Found by.** [An independent review](../reviews/live-inode-0.8.0.md).
