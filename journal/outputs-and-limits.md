# Collecting outputs, and bounding a task

## Outputs

The worker is root, and reads a folder that the same user's other tasks can still change. Checking a path and then opening it would be a race. So
each path is opened by `openat2`, which refuses links and other filesystems, on a thread whose filesystem ids are the task's. We did not change the
thread's real id, which would let the account signal the worker.

Folders are made by `mkdir -p`, which merges at commit so long as the transaction never looks at the folder. But `mkdir -p` follows links, so a
task's folder could have been merged into whatever another task's link led to. The attempt looks at its folders from outside its transaction, after its
snapshot is fixed. A link from before the snapshot is seen there, and a later one is a conflict. The price of merging is that folders do not keep their times.

A clash must name the other task. We considered three ways:

| way | why not |
|---|---|
| Read every task's "won" record | When all of a job's tasks clash, each reads all the others'. |
| A note on each output file | It stays on the published files for ever, and a link cannot have one. |
| **A link in the job's folder, named after the transaction** | Chosen. A file's id holds the id of the transaction that made it, so it takes one look. |

One task's 30,000 small files and another's 99,000 empty ones each committed at the first attempt.

## Memory without a cgroup

The machine at hand had no cgroup v2 with the memory controller, so that path is written, kept small, and untested. Watching runs in either case.

`/proc/PID/status` is cheap, but counts a page once for each process that shares it. `smaps_rollup` divides such pages fairly, but walks all of
them. The cheap sum is an upper bound, so the costly one is read only when that bound passes the limit, or to refine the peak. After any measurement
a warden rests fifty times as long as it took. Watching 64 tasks of four processes each, all with a limit, took 2.5 CPU seconds in 20 s, on a busy machine.

A Python that allocated 300 MiB at once under a limit of 64 MiB was killed at 107 MiB. One that mapped a file of 300 MiB was seen to use 3 MiB. One
that held 400 MiB of its 500 and started 1,500 programs was not killed, although between `vfork` and `exec` each child seems to have all of that too.

Without a cgroup the kernel only counts its kills for memory. We blame a kill on each attempt that lost a large process at that moment. That can
cost an innocent attempt, and the alternative is to publish the output of a pipeline whose middle was killed. It has not met a real kill.

## Following logs

Sending every running task's stderr would cost the scheduler up to 8 KiB a second for each of 6,000 tasks, nearly all of it unread. So workers send
it only when asked, and the scheduler asks only while somebody follows the job. Each message is the whole tail with a count of lines, so one that is
lost or repeated, or a change of scheduler, needs no special handling.
