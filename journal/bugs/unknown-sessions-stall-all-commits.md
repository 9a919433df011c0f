# Requests about a session that does not exist stalled everybody's commits

**Showed.** A user asked again and again, on 40 connections, to close a session that never was. Another's `mkdir` took 10 s, and the
coordinator refused two million requests as busy.

**Cause.** Such a close, renewal, `Execute` or `Allocate` goes through the sequencer, in case the session is just ending, and passed no
admission.

**Fix.** They take a share of their sender's allowance for bookkeeping, which stays with the change if he hangs up. So does an abort.

**Test.** `requests_about_no_session_do_not_fill_the_sequencers_queue` was seen to fail without the fix. Under the same flood six `mkdir`s
took from 0.1 to 2.4 s on a very busy machine, and nothing was refused.

**Cost.** At most 5,000 of one user's are in the sequencer's queue. His own renewals wait behind the rest.

**Attempt to break it.** An independent review looked for harm to ordinary use on a real cluster. One user aborted 3,000 open transactions
at once, and then ran 200 commands at once. All passed, about as fast as on `e9bd3a6`, and nothing stayed open. The flood was not run again.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
