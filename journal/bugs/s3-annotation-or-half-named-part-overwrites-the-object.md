# An annotation, or a part with half its name, replaced the object

**Showed.** `PutObjectAnnotation`, and a PUT with only `uploadId` or only `partNumber`, replaced the object's bytes.

**Cause.** As for [the other unknown calls](s3-rename-or-encryption-call-overwrites-the-object.md).

**Fix.** The same.

**Cost.** None more.

**Test.** `test_what_an_operation_does_not_understand_is_refused` in `verify/gateway`, which failed before.

**Found by.** An independent test of the gateway.
