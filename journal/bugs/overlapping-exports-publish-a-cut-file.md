# An export published the half-written draft of another

**Showed.** Of two overlapping exports to one folder, the first renamed the second's draft over the good copy, and exited 0.

**Cause.** Every run gave a file's draft the same name, so that it would replace what a killed run had left.

**Fix.** Each run has names of its own, and removes the drafts that it finds as it lists a folder. A run whose draft is removed fails. A draft's `close` is now heeded.
That alone still let a slow run put its older files over those of a newer run that had succeeded. So exports on one machine whose destinations overlap take turns (`turn.rs`), and each takes its snapshot when its turn begins.
Refusing the second run would have broken exports of two trees into one folder. A lock file would change the copy's time, and `flock` on the folder would hang under `flock FOLDER pactfs export`. Record locks on the folders do none of that.

**Cost.** A paused export holds up the next one, which says so. The locks do not reach other machines.

**Test.** `exports_whose_destinations_overlap_take_turns`.

**Found by.** An independent test of the operator's tools.
