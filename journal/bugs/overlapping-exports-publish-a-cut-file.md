# An export published the half-written draft of another

**Showed.** Of two overlapping exports to one folder, the first renamed the second's draft over the good copy, and exited 0.

**Cause.** Every run gave a file's draft the same name, so that it would replace what a killed run had left.

**Fix.** Each run has names of its own, and removes the drafts that it finds as it lists a folder. A run whose draft is removed fails. A draft's `close` is now heeded, and one that replaces a file is synced first.

**Cost.** One sync for each file that is replaced. It was not timed.

**Test.** `an_export_never_publishes_the_draft_of_another`.

**Found by.** An independent test of the operator's tools.
