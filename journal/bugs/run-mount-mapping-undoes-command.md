# Under `run --mount`, a busy mapping undid commands' writes to its page

**Showed.** One process kept storing to a page while `pactfs write` wrote other bytes of it. `run` exited 0, and the committed file lacked 43 of 50 writes.

**Cause.** The page was dropped before the command's request, and read again at once. It was later written back whole.

**Fix.** Once another process has used the transaction, its mount keeps twins and writes only what a mapping has changed. The owner also has it settle after each write, which drops the page before the command returns.
Otherwise a later store of the old value would leave no difference. Beyond 256 MiB for one file the oldest twins are forgotten. That matters only if so much is read while one write is under way.

**Test.** `mount::shared_transaction::a_busy_mapping_undoes_no_commands_write_and_loses_no_later_store`. The reproduction exits 0.

**Cost.** After a first command, a file that is open for both reading and writing takes up to 256 MiB more memory, and its mappings are written back more slowly. Each write by a command has the mount settle twice.

**Attempt to break it.** An independent tester found two ways round it on cafac23: a mapping that stored to both ends of a page undid 6 to 10 of 300 commands' writes between them (run-mount-merge-undoes-command), and a store was lost after `pactfs truncate` beside a reader of the mapping (busy-mapping-misses-truncation). Random calls checked against a local folder, and a mapping of 300 MiB, were right. An owner's store now fails with `EACCES` if the mode is set to 200 before it is written back.

**Found by.** An independent tester of the clients.
