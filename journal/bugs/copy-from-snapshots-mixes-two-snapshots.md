# A copy from `.snapshots` mixed two snapshots

**Showed.** `tar` exited 0 with files from before and after a rotation.

**Cause.** A folder knew its snapshot only by name.

**Fix.** It knows its position too. Each lookup and listing checks that afterwards, and is stale if it differs.

**Cost.** A second request for each, which lists the snapshots.

**Test.** `mount::whole_changes::an_open_folder_of_a_snapshot_does_not_pass_to_the_next_of_its_name`.

**Found by.** An independent test of the clients.
