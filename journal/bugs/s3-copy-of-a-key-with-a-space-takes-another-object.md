# A copy of `CD4 T.csv` took `CD4+T.csv`

**Showed.** s5cmd writes a space in the source as a plus. Its move stored the other file's bytes, and deleted the source.

**Cause.** `s3s` decodes only `%XX`.

**Fix.** A plus is a space there.

**Cost.** A client that sends a bare plus for a plus now names another key, as it would at Amazon.

**Test.** `test_a_call_changes_its_own_key_and_no_other` in `verify/gateway`, which failed before.

**Found by.** An independent test of the gateway.
