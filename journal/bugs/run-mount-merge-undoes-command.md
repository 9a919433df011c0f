# Under `run --mount`, a mapping can undo a command's write between two of its stores

**Gone** with [the new mount](../versioned-mount.md), by its rule 8. The test is `mount::commands_beside::a_command_cannot_change_a_file_that_is_open_for_writing_until_it_is_closed`. What follows is about the old mount.

**Showed.** One process stored to both ends of a page and called `msync`, while `pactfs write` wrote other bytes of it. `run` exited 0, and the file lacked 3 to 10 of 100 to 300 writes, in 6 runs of 6.

**Cause.** The mount reads the bytes between stores and writes them back in one run. Within a transaction nothing keeps a command's write from landing between that read and that write.

**Fix.** Partial. A mounted transaction writes the stored bytes alone, if they lie in at most 1,024 separate places, and until that has cost it 8,192 more edits than long runs would have. Beyond that it merges as before,
since a transaction can take only so many edits, and an array of small numbers would exhaust them.

A whole cure would have the transaction's owner keep commands' writes out while the mount merges. That was weighed and not built: it needs a new message, and a command that waits there holds memory that the merge may need.

**Test.** `mount::shared_transaction::a_mapping_undoes_no_commands_write_between_two_of_its_stores`, which lost 3 writes of 200 without the fix. `bugs/open/run-mount-merge-undoes-command` shows what is left, and lost 2 writes of 300 in two runs of four.

**Cost.** Up to 8,192 more edits in a mounted transaction that commands use too, and as many more pieces in its files.

**Attempt to break it.** An independent tester ran about 5,800 random rounds of scattered stores and commands against a model, and found no new bug. Only two stored bytes can still undo a `pactfs truncate` that runs during their write-back, as before the fix. Ten files of 1,000 separate stores each took 0.25 s in place of 0.09 s, in one run on a loaded machine.

**Found by.** An independent tester of the mount's fixes.
