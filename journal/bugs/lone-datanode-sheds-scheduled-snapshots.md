# With one datanode left, scheduled snapshots are deleted as if it were full (open)

**Showed.** New: the program before the bound on usable room passes. It takes one dead datanode of two, which is forgotten to be replaced. The other is nearly empty, yet the coordinator deletes the scheduled snapshots as if it were full, one every 5 s, down to the newest.

**Cause.** crates/meta/block-manager/src/lib.rs, `space_with_absent`, counts no byte as free when all the room is in one place.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/lone-datanode-sheds-scheduled-snapshots), which is expected to fail.

**Found by.** An independent test of the fixes to the core.
