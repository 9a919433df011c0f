# In a batch script, a file command waits for, or kills, the helpers of a process substitution (open)

**Showed.** `pactfs cat /in > >(sleep 1; (wc -l <&0 > lines &))` never ended. `pactfs put - /out < <(producer)`, with over 1 MiB, killed a daemon that the producer had started. Outside a script neither happens.

**Cause.** `repeat_in_script` runs the command as `run` does, as a subreaper. `Descendants::adopt` spares the children that it has then, but their orphans count as the command's. It waits for the reader while it holds the pipe open itself.

**Fix.** None yet. A file command starts no processes, so it need wait only for its own child.

**Test.** [A script](../../bugs/open/scripts-command-waits-for-its-readers-helper), which is expected to fail.

**Found by.** An independent test of the clients.
