# `verify` took a missing bucket for damage

**Showed.** One answer of `NoSuchBucket`, from a gateway that was starting, made it say that the backup was damaged.

**Cause.** The library takes any 404 for a missing object.

**Fix.** That answer is an error of the target, and says nothing of any object.

**Cost.** None.

**Test.** `neither_a_page_nor_a_missing_bucket_passes_for_an_object`. It was not run on the old code, but the independent test's script failed before and passes now.

**Found by.** An independent test of the operator's tools.
