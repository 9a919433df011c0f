# One symbolic link could make every `get -r` of its tree fail

**Showed.** `ln -s` took a target of 4,096 bytes. `get -r` then exited 1 with "File name too long", and named no path.

**Cause.** Linux counts a closing zero, and so takes 4,095.

**Fix.** So does pactfs now. `get` names a link that it cannot make, so that an older one can be found.

**Test.** `every_link_that_can_be_made_can_be_copied_out`, in `crates/app/cli/tests/program/files.rs`, failed without the fix.

**Cost.** A target of exactly 4,096 bytes is refused.

**Attempt to break it.** An independent tester took a link of 4,095 bytes out with `get -r` and back with `put -r`, and saw one of 4,096 refused. It found nothing.

**Found by.** An independent tester of the operator's tools.
