# A program that keeps mapping a file for a moment keeps out another mount's writer

**Showed.** A program kept a file open `r+`, and 20 times a second mapped it, looked at a byte and unmapped it. Another mount's `open` failed with `EBUSY` at its timeout. On 0.6.0 that succeeds, and the looker [dies of `SIGBUS`](read-then-map-gets-sigbus.md).

**Cause.** Each touch during [the second search](mapping-made-during-a-search-loses-its-lease.md) begins the giving way again. `await_recall` bounds only opens.

**At first.** No fix was tried. The second search was kept, since without it the looker is killed, whereas now the writer gets an error and nothing is lost.

**Fix.** Nothing searches for mappings any more, and a turn ends after a second. See [the design](../live-inode.md).

**Test.** `mount::recalls::a_program_that_keeps_opening_mapping_or_writing_a_file_lets_another_mount_write_it`.

**Found by.** An independent test of the fixes to the mount's leases.
