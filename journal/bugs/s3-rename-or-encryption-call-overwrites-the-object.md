# S3 calls that are not offered overwrote or deleted their object

**Showed.** boto3's `update_object_encryption` replaced a BAM by its XML, `rename_object` emptied its destination, and `delete_bucket_metadata_configuration` deleted the bucket. All got success.

**Cause.** `s3s` routes what it does not know to the plain PUT or DELETE, and we listed only what was forbidden.

**Fix.** There is now [one list of what each operation understands](../gateway-rules.md#requests). Anything else is `NotImplemented`.

**Cost.** An SDK that begins to send a new harmless `x-amz-` header needs a word in that list.

**Test.** `test_no_operation_that_is_not_offered_succeeds_or_changes_anything`, `test_what_an_operation_does_not_understand_is_refused` in `verify/gateway`, which failed before.

**Found by.** An independent test of the gateway.
