# An atomic shell committed half of what its exit had cut short

**Showed.** Under `srun --atomic --pty`, an `rsync` in the background was hung up, exited 20, and half of its tree committed. So did the file of a job that had been stopped with Ctrl-Z.

**Cause.** A process counted as cut short only if it died of `HUP`.

**Fix.** The command no longer leads its terminal's session, so the kernel hangs nobody up, and the commit waits. It is refused if a shell's job was stopped at the shell's exit, or fails after it.

**Left.** Stopped jobs are looked for ten times a second. One that is stopped in the shell's last tenth of a second, and that the shell both ends and reaps itself, would be missed. In 60 tries with both `exit`s typed at once, none was.

**Cost.** An atomic terminal reads `/proc` that often. `kill %1; exit 0` may be refused: `wait` first.

**Test.** `an_atomic_shell_never_commits_half_of_what_it_has_left_running`, which failed before.

**Found by.** An independent test of batch scripts.
