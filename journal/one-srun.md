# One srun

## The problem

From a login node, `srun` had a second way of starting, numbering and killing steps, in the far end of [its terminal](terminals.md). An independent test found fifteen bugs there, and six of them lost data.
Most were places where it differed from the `srun` of a script. The rest took the command's exit code for proof that its work was saved.

## Who runs the step

| option | for | against |
|---|---|---|
| Mend each difference in the far end | No more processes. | Each later fix must be made twice. |
| The far end forks [the reaper](step-reapers.md) itself | One process fewer. | It has threads, so it cannot fork. |
| **The far end starts a script's `srun`, and carries its bytes** | Flags, variables, cores and killing have one owner. | Three more processes for each step, which count in `--mem`: `srun`, its reaper and its witness. |

Only the last was built. The caller still opens `-o` and `-e`, as in Slurm. So the far end sends the step's number first, and starts nothing until the caller has its files.

## Who leads the terminal's session

The command used to. When it exited the kernel hung up what it had left in the foreground, and we guessed from exit codes whether that had cut anything short. `rsync` exits 20 then, so the guess was wrong.
Now the inner `srun` leads, and stays until all has ended. Nobody is hung up, so there is nothing to guess.

That alone would let Ctrl-Z stop a command that no shell can wake. The kernel ignores that key only for an orphaned group. So the reaper, which is the command's parent, leaves the session.

At first the command shared the foreground group with `srun`. Then `srun --pty timeout 60 program` could not read its terminal, since `timeout` makes a group of its own. Now the command leads the foreground group, as a shell's job does.

We thought of failing an atomic job whenever a leftover process fails. That would refuse `monitor & work; kill $!`, so only the jobs of a shell with job control count.

## Who gives the exit code

A step asks its worker at its start and its end how many writes the mount has lost or refused. The mount does not know whose they were, so a step beside the guilty one fails too. Their job fails in any case.
Asking only whether anything had ever been lost would have failed the retry that follows a clean-up.

## Visitors of an atomic script

| when a step from a login node fails, its script | against |
|---|---|
| goes on | Half of the step's work commits. |
| always fails | Closing a window in which one has only looked discards ten hours of work. |
| fails if anybody has written meanwhile | The same, since the script itself writes. |
| **fails if that step has changed anything** | The worker must trace each change to its process. |

The mount reports each request that changes a name or an attribute, and each `open` for writing. So no `write` pays for this. A visitor's shell keeps its history in `TMPDIR`, or that would count.

## Beside Slurm

[`verify/batch-scripts/steps`](../verify/batch-scripts/steps) compares random calls with Slurm 22.05.8. Its first ten seeds showed one difference: Slurm lets no group write the files of `-o`.
We kept ours, since a colleague's rerun in a shared folder would otherwise be refused, and the manual lists it. The check also tripped over itself, because Slurm takes the command `:` for a separator.
Since then 120 seeds, of seven calls each, have shown no other. With release 0.8.0, 17 of 20 differ.
