# A subreaper for each step

**The problem.** Nothing owned the processes of an `srun` step. They were marked by a random `RLIMIT_LOCKS`, and two shell loops searched `/proc` for the mark: one to kill them if `srun` died, and one to keep the cores while they lived.
Each fix guessed whether a leftover was a tool that might overwrite the retry, or a daemon that would never end. Two open losses and two open stalls were wrong guesses.

**The change.** `srun` forks a child subreaper, which starts the step and holds its cores. It uses the supervisor's `Descendants`, so it needs no marks, and nested steps are just descendants.
Leftovers are killed where they were waited for, and so there is nothing to guess.

| when the first process has ended, the others | for | against |
|---|---|---|
| are always killed, as in Slurm | One rule, and no `cat` to relay their output. | `srun bash -c 'prog \| tee >(gzip > out.gz)'` would succeed with half a file, and an atomic script would commit that. Today it waits. |
| are waited for | Nothing is cut short. | A daemon stalls the script, which is the listed bug. |
| **are killed unless the step succeeded and was not told to end** | Only such a step is tried again, so this ends all four bugs. A successful step's helpers last, as the manual promised. | The relay stays. |

They get a second first, so that a `tee` can write why the step failed. After `scancel` they get the script's 30 s, since their traps may be saving a checkpoint. `srun` returns only when they have gone, so neither delay lets one write over a retry.

Three tests had asserted that an exclusive retry waits while the old step's program runs on. One test replaces them, with the same cases and three more, and asserts that the program is gone when `srun` returns.

## What is left

After `KILL`, `srun` is gone at once and the script runs on, while the reaper takes a few milliseconds. So [a step can still write over a retry](bugs/killed-step-under-timeout-writes-on.md) that is not an exclusive step.

The mount could hold the script's next `open` until the step is dead. But the kernel holds the file's lock during a truncating `open`, and a step that waits for that lock cannot die. So the two can deadlock, and with a time limit the late write lands after all.
It would not cover local files either. Refusing the writes of a step whose `srun` has `KILL` pending would be sound, at the price of a look in `/proc` for each write. Both are reasoned, and neither was built.
