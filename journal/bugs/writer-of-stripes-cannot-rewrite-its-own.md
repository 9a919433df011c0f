# A writer of stripes cannot rewrite its own (open)

**Showed.** Plain use. New since 0.8.0: the older program passes. Two mounts write their own stripes of a growing file, each by one descriptor. A writer that comes back to a stripe of its own gets ESTALE, each time.

**Cause.** Tree::check_overwrites_nothing_unseen (crates/access/mount/src/overwrites.rs) lets a write fill the hole at the end that its descriptor last saw, but keeps that end, and then takes the writer's own bytes for another's. With CONTROL=1 both write on one mount.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/writer-of-stripes-cannot-rewrite-its-own), which is expected to fail.

**Found by.** An independent test of the fixes to the mount.
