# Snakemake rules that end together fail over the same bytes (open)

**Showed.** Plain use, and timing. New: the older program runs them again, and the workflow succeeds. Four rules each unpack the same 150 small files if those are missing, and end at the same moment. Some fail with "somebody else changed". Nothing is lost, and a second run of Snakemake succeeds. docs/guides/snakemake.md: "Other overlaps run the later rule again ... if both wrote the very same bytes". docs/concepts/conflicts.md admits the limit.

**Cause.** `refuse_late_clashes` in crates/jobs/worker/src/attempt/clashes.rs knows only the first 128 paths, and files of up to 256 KiB.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/rules-that-end-together-fail-over-the-same-bytes), which is expected to fail.

**Found by.** An independent test of the fixes to the connectors.
