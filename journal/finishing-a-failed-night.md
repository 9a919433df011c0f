# Finishing a failed night

## The problem

A failed task left "exited with status 1" and the last 8 KiB of its stderr. Real tools say what went wrong near the start, or in a file of their own, which went with
the working folder. One sample that could not be mended kept a whole job from publishing. And nothing led from a result back to the command that made it.

The options below were weighed by argument and by counting commits. Only the chosen ones were built.

## Whole logs

| option | what it costs |
|---|---|
| Send all of stderr in the attempt's report | 16 MiB a task through the scheduler, and again in the workers' backup of lines |
| Write it in the attempt's transaction | no commit, but a failed attempt has none to ride on |
| A folder for logs made with each job | an inode of the submitter's for 30 days, even for a quiet job |
| **The worker stores it in the job's `work`, and retiring moves that beside the job's name** | one commit for an attempt with over 8 KiB of stderr or a kept file, and none otherwise |

The log is stored before the attempt commits or is reported. Either can end the job, which ends the worker's warrant. Stderr waits in memory, up to 16 MiB for each
attempt, which is a quarter of what its sort may take. On the scratch disk, a disk that hangs would have stalled the pipe's reader.

The submitter owns the folder and can put links in it. So `job logs` and the dashboard read it with the viewer's rights, and the scheduler never reads it.
The upload also reads `$PACTFS_OUT`. Without that, a late duplicate could make the folder after publication, and `work`'s version is taken for the publication's position.

## Skipping

Sealing, the map output tracker and publication each check that every map has won. Teaching all three about skipped maps would have been three special cases in the code that
keeps an output whole. Instead a skipped map gets the record of a map that did nothing. `_SKIPPED` is committed first, so no such record exists that the output does not name.

"Unfinished" is not "failed": after a failed setup, or a revoked key, maps have never run. So the status counts the tasks that were given up, and skipping is refused unless those are all that is missing.

Leaving `_SKIPPED` out of an input changes how tasks are numbered, so it is a new `InputRules`, and a job from 0.3.0 keeps its own. Globs leave it out too: with `/out/*` its lines would have been counted as data.

## Why

| option | what it costs |
|---|---|
| An attribute on each file | a row for each file, and the owner can forge it |
| Search the audit log | it is on each namenode, for administrators, and has no command |
| **A table from transaction to task, made from the "won" records when the job ends** | one listing and one commit for each job, after its publication is announced |

An inode's id already names the transaction that made it, so moves do not matter and tasks do nothing more. The job's name record has the range of its sessions, which spares loading most tables.
The price is that the answer goes with the job's history, and at once if its name is used again, though the old output may still be there.
