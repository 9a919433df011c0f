# One user's unfinished uploads barred everybody's large blocks

**Showed.** A user sent the last byte of 4,096 blocks of 1 MiB and a byte to each of two datanodes out of three, in one second. Another's `put` of 3 MB then failed: "the datanode cannot do this just now". Doing so every 12 s would keep it so. By reading, repairs of such blocks were refused too.

**Cause.** A datanode takes 4,096 unfinished uploads, and did not ask whose they were.

**Fix.** Each upload counts against its ticket's bearer. Past the limit, only a writer who has 64 already is refused. Repairs and compactions count as one more writer.

**Test.** `his_uploads_shut_out_neither_other_writers_nor_repairs` failed with the old rule put back. The attack was sent again, and the `put` took 0.2 s.

**Cost.** A datanode may hold 64 more uploads for each writer. An upload still reserves room for its whole block, so a user can make a datanode with under 256 GiB free look full, as he could by filling it.

**Attempt to break it.** An independent review only read it. The new rule refuses only what the old one did, so no sound upload is newly refused.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
