# `pactfs blocks` read outside the transaction that it was run under

**Showed.** Under `pactfs run`, `blocks` said that a file which the transaction had made did not exist. It gave the old extents of a file that the transaction had replaced, and those of a later commit of another's.

**Cause.** It was run with the commands for the cluster's health, which make a client of their own and do not look at `$PACTFS_TXN`.

**Fix.** It joins, as `cat` does.

**Test.** `blocks_describes_a_file_as_the_transaction_sees_it`.

**Found by.** An independent test of the core, which ran committed rivals again one at a time and compared their answers.
