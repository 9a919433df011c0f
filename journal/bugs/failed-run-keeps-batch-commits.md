# A failed `run` kept what `batch` had committed under a label

**Showed.** `run` said that it had changed nothing, but the file was there.

**Cause.** `begin` made a transaction of its own, with the inherited credentials.

**Fix.** Under a transaction, `begin` is refused.

**Test.** `a_labelled_transaction_cannot_commit_under_another` fails on the program from before the fix. The reproduction now exits 0.

**Cost.** None.

**Attempt to break it.** An independent review reran the reproduction, and read the fix. It found nothing.

**Found by.** The independent reviews of `e9bd3a6`.
