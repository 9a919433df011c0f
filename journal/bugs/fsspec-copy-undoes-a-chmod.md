# fsspec's `copy` undid a `chmod`

**Showed.** A copy onto a file gave it mode 644 again after a confirmed `chmod 600`, or gave a private source's bytes an open mode.

**Cause.** The two looks and the copy were three transactions.

**Fix.** They are one.

**Cost.** Such a copy can be run again after a conflict.

**Test.** `test_a_copy_undoes_no_chmod`, which failed before.

**Found by.** An independent test of the change that made `copy` keep a replaced file's rights.
