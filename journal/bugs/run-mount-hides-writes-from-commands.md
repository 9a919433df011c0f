# Commands under `run --mount` did not see writes to a file that was still open

**Showed.** `pactfs cp` of a file that the command had written and not closed copied an empty file, and that committed.

**Cause.** The mount gathers writes before it adds them to the transaction, and other participants went straight to the transaction.

**Fix.** The mount enlists with the process that owns the transaction, which has it settle its writes before serving any other process. Stores through
a mapping still needed `msync` first.

**Test.** `mount::shared_transaction::commands_see_what_was_written_to_a_file_that_is_still_open` failed on the program before the fix, and passes
now. The reproduction exits 0.

**Cost.** The participants' protocol gains a request. While a transaction is mounted, each request of another participant costs one more local round
trip.

**Attempt to break it.** An independent review reran the reproduction, and fixed [the case of mappings](run-mount-hides-stores-from-commands.md).

**Found by.** The independent reviews of `e9bd3a6`.
