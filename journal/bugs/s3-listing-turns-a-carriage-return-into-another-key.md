# A listing turned a carriage return into a line feed

**Showed.** rclone was told of a key that did not exist, and never copied the real one.

**Cause.** `s3s` writes the byte bare, and XML's parsers normalise it.

**Fix.** Every answer in XML has it escaped.

**Cost.** None.

**Test.** `test_a_call_changes_its_own_key_and_no_other` in `verify/gateway`, which failed before.

**Found by.** An independent test of the gateway.
