# A PUT marked the wrong folders as its own

**Showed.** A key `a/` that was put during an upload of `a/big` was deleted along with that.

**Cause.** The gateway chose which folders to mark before the body had come.

**Fix.** The commit marks those that it makes.

**Cost.** A new operation, in format 9.

**Test.** `test_the_folders_that_go_with_a_key_are_those_that_its_commit_made` in `verify/gateway`, which failed before.

**Found by.** An independent test of the gateway.
