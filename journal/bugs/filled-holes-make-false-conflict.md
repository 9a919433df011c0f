# In a very sparse file, a transaction can lose a conflict to a write far away (open)

**Showed.** In a file of over 32,768 pieces, a transaction rewrote 8 bytes while somebody wrote one byte 600 KB further on. It lost, and was told that its bytes had been changed. A retry commits.

**Cause.** Compaction [fills small holes](../sparse-files.md), and gives the whole new extent its own batch's version.

**Fix.** None was built. An extent has one version, so the filled bytes cannot be told from the stored ones without a change of format. Not filling while an older transaction is open would leave a busy file too scattered to copy.

**Test.** `bugs/open/filled-holes-make-false-conflict` exits 1.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** An independent tester of the core.
