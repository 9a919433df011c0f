# A namenode rejoins without its last confirmed commit, and `status` is silent (open)

**Showed.** The namenodes were restored from copies that lacked one `mkdir`, and one was then given its newer folder back. It rejoined without that commit, which it left in `log/*.cut`. That takes more lost disks than the guarantees assume.

**Cause.** Its disk holds only its vote, so the commit [looks just like an aborted one](undecided-commit-is-cut-after-restores.md).

**Fix.** None has been tried since the cut file was added. Only a second round of fsyncs would tell the two apart. `status` could name the file.

**Test.** [A script](../../bugs/open/last-commits-are-cut-in-silence).

**Found by.** An independent review of the fixes to namenodes.
