# `simplecache`'s transaction lost its own updates

**Showed.** Three increments within it committed 1.

**Cause.** Readers got the shared copy while a closed draft awaited the commit.

**Fix.** They get the transaction's last closed draft, which `info` describes too.

**Test.** `test_simplecaches_transaction_reads_its_own_writes`.

**Found by.** An independent test of [the fix that caused it](cache-writers-share-one-local-file.md). No release had it.
