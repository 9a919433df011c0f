# In a batch script, a file command waited for, or killed, the helpers of a process substitution

**Showed.** `pactfs cat /in > >(sleep 1; (wc -l <&0 > lines &))` never ended. `pactfs put - /out < <(producer)` killed a daemon that the producer had started.

**Cause.** It ran itself again as `run` runs a command, as a subreaper, and so took those orphans for its own.

**Fix.** A file command starts no processes, so it waits only for its one child.

**Cost.** None.

**Test.** `a_file_command_leaves_the_helpers_of_a_process_substitution_alone`, which failed before.

**Found by.** An independent test of the clients.
