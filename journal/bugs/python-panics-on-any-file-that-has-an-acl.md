# Python panicked at any file that has an ACL

**Showed.** `stat`, `exists`, a listing of the folder above, and `read_parquet` raised `PanicException`, which `except Exception` does not catch.

**Cause.** A `Stat` crosses to Python as JSON, whose keys must be strings. Those of an ACL are not, and the encoder was called with `expect`.

**Fix.** The ACLs are left out, since Python has no use for them. Any other failure to encode is now an ordinary `Invalid`. The program's `--json` and `batch` describe a file by `Description`, which has only a flag.

**Cost.** None.

**Test.** `test_every_call_that_describes_a_file_takes_its_acl`. From Python 3.12 the whole suite runs on a tree in which everything has an ACL. These tests came after the fix, and were not seen to fail.

**Found by.** An independent test of the Python package.
