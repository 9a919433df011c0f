# A command exited 0 though its output was not saved

**Showed.** `pactfs cat A > B`, with `B` on a mount whose quota was full, exited 0 and left `B` empty.

**Cause.** The mount and NFS may refuse bytes only at `close`, and dropping a `File` hides that error. Every report, `audit`, `batch`, the files of `get -r`, and a task's courier had the same fault.

**Fix.** Each closes its output and heeds the result. `batch` then exits 3, as for any lost reply. A command that has made its change still exits 0 if only its report is lost.

**Cost.** None.

**Test.** `exiting::a_command_fails_if_its_output_is_refused_as_it_closes`, and `a_courier_fails_if_its_output_is_refused_as_it_closes`.

**Found by.** An independent test of the clients.
