# A transaction's own write left the file's version unchanged

**Showed.** Under `pactfs run`, `stat --json` gave the same `version` before and after a `put`.

**Cause.** The version was made of the snapshot's row alone.

**Fix.** It also has the count of the transaction's edits, and its time. [Writes through the transaction's mount](own-mounts-write-leaves-version-unchanged.md) are not in that count.

**Test.** `fields::each_of_a_transactions_own_writes_gives_a_new_version`, in the namespace.

**Found by.** An independent test of the fixes to transactions. `caa620de` has it too.
