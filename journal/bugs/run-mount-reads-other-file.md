# An open file under `run --mount` gave another file's bytes

**Showed.** While the command swapped two names and swapped them back, reads of an open descriptor returned the other file.

**Cause.** A read went by path, and checked only afterwards that the path led to its file.

**Fix.** Reads go by the path at which the transaction [holds the file](run-mount-removes-wrong-link.md), which nothing can redirect. So a reader also
reads on after `pactfs mv`.

**Test.** `mount::shared_transaction::an_open_file_is_read_whatever_has_taken_its_name` failed on the program before the fix, and passes now. The
reproduction exits 0. The test makes the swap once, where the old code gave `ESTALE`, and not the race.

**Cost.** Such reads are always located by the coordinator, never by another replica. They no longer need a second request to it.

**Attempt to break it.** An independent review reran the reproduction and read the code. Its [random calls](../reviews/mount-fixes.md) under `run --mount`,
through a failover, matched the model, and so did what committed match what the command saw. No `pactfs` command was among those calls.

**Found by.** The independent reviews of `e9bd3a6`.
