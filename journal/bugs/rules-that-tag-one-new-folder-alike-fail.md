# Snakemake rules that tag one new folder alike fail (open)

**Showed.** Plain use. New: the older program runs the later rule again, and the workflow succeeds, as on a disk. Two rules each make one folder if it is missing, and give it the same extended attribute. The later fails with "somebody else changed". Nothing is lost, and a second run of Snakemake succeeds. docs/concepts/conflicts.md: "Two tasks can make the same folder", and the later fails only "if their modes, owners or ACLs differ".

**Cause.** `run_isolated` in crates/meta/namespace/src/transaction/snapshot_isolation.rs keeps a new folder from merging once `ChangeXattr` has named it, and `clashes` takes each folder that does not merge for a clash.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/rules-that-tag-one-new-folder-alike-fail), which is expected to fail.

**Found by.** An independent test of the fixes to the connectors.
