# Nothing can be copied from a bucket whose name has one letter (open)

**Showed.** Its objects can be put and read, but CopyObject gets `InvalidArgument`.

**Cause.** `s3s` checks the header's bucket by S3's rules for names.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/one-letter-bucket-cannot-be-copied-from), which is expected to fail.

**Found by.** [An independent review](../reviews/acls-0.8.0.md).
