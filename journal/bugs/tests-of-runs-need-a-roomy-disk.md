# Two tests of shelved runs failed on a machine whose disk was nearly full

**Showed.** Both tests in `crates/jobs/shuffle/src/run.rs` failed with "there is room".

**Cause.** A shelf leaves a tenth of its disk free, or 16 GiB if that is less, and the tests shelved runs on the machine's own disk.

**Fix.** The tests' shelves leave nothing free. What they assert is unchanged.

**Test.** With their temporary folder on a tmpfs that was 97% full, both failed before and passed afterwards.

**Cost.** None.

**Attempt to break it.** An independent review read it. Both tests are as strict as they were.

**Found by.** The project's own tests.
