# `sendfile` ends early on a file whose pages scripts share (open)

**Showed.** A script had a read-only file of 16 MiB open, and another client appended to it. `sendfile` ended at the old size with no error.

**Cause.** The kernel sends no request past the size that it knows of [the hidden file](../shared-pages.md), other than for a `read`.

**Why it is open.** The hidden mount would need a watch and a door of its own, to grow its file. That was not tried.

**Test.** `bugs/open/shared-pages-end-early`.

**Found by.** An independent review of the mount.
