# The scheduler made ten times a request's size of it

**Showed.** A spec of 60 MiB of empty lines took it to 630 MiB. By reading, a job's name of control characters was quoted at six times its
size.

**Cause.** Lines were indexed before the spec's size was checked, and the name in a request about a job was never checked.

**Fix.** Only the first 64 KiB are indexed, and a name of over 255 bytes is refused.

**Test.** `a_huge_spec_or_name_of_a_job_is_not_multiplied`. Its first half was seen to fail without the fix.

**Cost.** None.

**Attempt to break it.** An independent review ran jobs with names of up to 255 bytes and asked for their status. One of 256 is refused both
ways. Specs of 65,000, 65,536 and 70,000 empty lines were each refused with the right line. Memory was not measured again.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
