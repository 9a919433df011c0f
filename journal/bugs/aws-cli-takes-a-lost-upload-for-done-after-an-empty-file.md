# After an empty file, the AWS CLI took the next upload for done

**Showed.** `aws s3 mv` deleted a local file whose upload a restart of the gateway had ended.

**Cause.** `hyper` sends no `100 Continue` for an empty body. Some releases of botocore then keep that answer for the connection's next upload.

**Fix.** Such an answer ends its connection.

**Cost.** A new connection after each empty upload.

**Test.** `test_an_answer_in_place_of_100_continue_ends_its_connection` in `verify/gateway`, which failed before.

**Found by.** An independent test of the gateway.
