# A descriptor with `O_RDWR` and `O_APPEND` gets `ESTALE` beside another client's append (open)

**Showed.** A program read and appended to a log through one descriptor, as `a+` does. Another client appended first, and it got `ESTALE`. Under overload, calls beside appenders and mappings have also taken 8.6 s.

**Cause.** The kernel has shown the append at the old end, where it cannot land, and the mount refuses to go on from those pages.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/appenders-pages-give-estale), which is expected to fail.

**Found by.** [An independent review](../reviews/live-inode-0.8.0.md).
