# Spark 4.0 dropped the table that it was to overwrite

**Showed.** `saveAsTable` dropped the table, and the write then failed with `AbstractMethodError`.

**Cause.** The refusal goes by a class that 4.0 lacks, and the commit protocol lacks a method that 4.0 calls.

**Fix.** `Releases` lists those that may change a mount. The filesystem's removals ask it too, so it holds in a release that cannot load the jar's other guards.
A first try refused all use of a mount, which would have stopped readers that do no harm.

**Cost.** Other releases, later ones too, cannot write to a mount through the jar.

**Test.** `test_another_release_of_spark_removes_nothing`, which fails with the old jar. The script was run with Spark 4.0.

**Found by.** An independent test of Spark's connector.
