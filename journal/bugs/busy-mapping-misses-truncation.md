# Under `run --mount`, a store was lost after `pactfs truncate`

**Showed.** One process kept reading a mapping while a command cut the file. That was grown again, and a byte was stored with the value that it had had. In about 40 rounds of 100 the store was not in the file.

**Cause.** A mount [drops its pages after a command's write](run-mount-mapping-undoes-command.md), but a truncation comes as another kind of request. A page that was read just before it stayed, and the store made no difference to it.

**Fix.** The same is done after a request that truncates or creates a file.

**Test.** `mount::commands_beside::a_mapping_that_is_being_read_follows_a_commands_truncation`. It fails without the fix. The reproduction exits 0.

**Cost.** Such a request waits once more for the transaction's mounts.

**Attempt to break it.** An independent tester ran about 5,800 random stores, writes and truncations by commands beside a busy mapping under `run --mount`, and all matched a model. It found two older bugs nearby: a store that is written back during `pactfs truncate` can make the file long again, and a mapping of a file that is open only for reading does not follow commands at all.

**Found by.** An independent tester of the mount's fixes.
