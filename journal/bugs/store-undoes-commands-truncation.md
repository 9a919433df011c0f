# Under `run --mount`, a mapping's stores can undo a command's truncation

**Gone** with [the new mount](../versioned-mount.md), by its rule 8. The test is `mount::commands_beside::a_command_cannot_change_a_file_that_is_open_for_writing_until_it_is_closed`. What follows is about the old mount.

**Showed.** One process stored to two bytes of a mapping and called `msync`, while `pactfs truncate --size 100` cut the file. That and `run` exited 0, and the committed file had 4,001 bytes. It took 4 of 100 truncations while a third process wrote a log, and none of 100 without. Stores below the cut did no harm. `654ad15` shows it too.

**Cause.** By reading: `Stores::apply` crops the stores to the file's size by reading it, and writes them in a second request. Nothing conflicts within one transaction, so the truncation can land in between, and the write makes the file longer again.

**Fix.** None, and none was tried. The mount might hold its stores back while a command's change is under way, or the write might be cropped in the request that makes it, which changes the protocol.

**Test.** `bugs/open/store-undoes-commands-truncation`. Timing decides whether it shows.

**Cost.** None.

**Attempt to break it.** None yet.

**Found by.** An independent tester of the mount's fixes.
