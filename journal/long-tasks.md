# Long tasks last

Tasks run for hours, and three things threw that work away. Each had a script that showed it.

- A restart of a worker killed its tasks, so an upgrade meant waiting for the longest of them.
- With no coordinator for 30 s, every task that touched the filesystem was begun again.
- A task that had been on three stopped workers was taken for their killer, and its job failed.

A long job also kept everybody's deleted files on the disks.

## Where an attempt lives

An attempt is a transaction with its log, a socket, three pipes and perhaps two mounts. We weighed these shapes, and built only the last.

| shape | cost to a task of 12 ms | a crash takes | why not |
|---|---|---|---|
| A process for each attempt, as Slurm has | a start, TLS handshakes, and a session, which is a commit | one attempt | The night has 6,000 such tasks. |
| A pool of those, one for each slot | connections, sessions and cache times the slots; each run crosses a socket | one attempt | Twelve slots would each fetch and cache the same reference. |
| The worker talks to the scheduler, and one process holds the attempts | some four more messages | the machine's attempts | It isolates no more than the next, and the scheduler could not tell a killed worker from a lost machine. |
| **Hot restart**: a thin parent, and one *executor* for each start | nothing | that executor's attempts | |

So the worker that we had became the executor, and the new code runs only at a restart. **This does not make attempts survive a panic in the code that runs them**, or the
executor's being killed for memory. That costs what a worker's crash cost before. What survives is whatever is done to the process that operators and systemd see.

Smaller choices:

- **Every start makes a new executor**, even of the same program. Attaching to the old one would need a second path, and a rule for when settings are "the same".
- **The newest talks to each old one directly.** In a chain, ten restarts under one long task would keep ten processes, any of which could lose it.
- **An executor with no parent keeps talking to the scheduler**, as a draining worker. So its tasks can commit or be cancelled meanwhile, no stand-in starts, and a lost machine is still noticed at once.
- **It frees its port at once, and saves its runs.** A successor could not serve them. It waits up to 3 s for that; the maps of any others are short, and run again.
- **A worker claims only formats that its old executors know**, so `finalize` cannot cut them off.

The systemd unit could not be tried, nor could cgroups. A unit whose cgroup passes controllers down cannot start a process there, which is why it has `DelegateSubgroup`, and a fallback for systemd before 254.

A calm night and a troubled one together, on 32 cores with the `quick` profile, took these CPU seconds, in alternate runs:

| | first | second | third |
|---|---|---|---|
| before, `d476712` | 919* | 822* | 686 |
| after, `b9d90ab` | 805* | 685 | 693 |

The host was busy during the starred runs, so only one of the old program's counts. The others differ by 1% at most. The troubled night lost 17 to 19 attempts with its worker before, and 18 to 22 after.

## Whose fault a lost worker is

The scheduler already heard `Drain` from a worker that wanted to stop. Now every orderly end sends it, and an attempt lost after it is merely interrupted. That needed no new message.
Three workers that die under one task *unannounced* still confine it, since that is all that keeps a task which exhausts machines from taking the cluster.

## Waiting out an outage

An endless timeout was the obvious fix, and is wrong: a worker that alone is cut off from the namenodes would hold its tasks for ever, though their transactions have expired. A client cannot
tell the two cases apart. A worker can, since a scheduler answers only while it reaches a coordinator. So a call's time runs only while a scheduler answers and no coordinator does.
Datanodes keep their timeout, which starts anew after an outage.

## Pinning only the input

| option | why not |
|---|---|
| Clone the input into the job's folder | It costs rows and quota for each file, and the scheduler compares names and versions at the pin. |
| Pin the input's blocks | Tasks would need every extent in their orders. |
| **Keep every row but the extents of other files** | |

Blocks are held only by extents, so this frees the bytes and changes nothing that staleness or warrants rest on. The set is at most 1,024 ranges of inode ids, so it fits one row, and can only err by keeping too much.
It has a row of its own, since the pin's row is read for each request of a worker.

The danger is that a forgotten extent looks like a hole. A narrow snapshot therefore refuses other files, and a position that has only narrow pins cannot be pinned whole again.
A reader that moves to a new coordinator must stay narrow. A new field in its grant would be unsigned, and dropped by older clients, so that is said by a pair of flags which never occurred together.

It frees nothing while a task has a snapshot of its own, as one does that has run a `pactfs` command or mounted its transaction.

## Tests that changed

The last below asserted the very rule that narrowing withdraws. Those that kill, pause or measure "the worker" must now reach its executor, or they would test an idle parent.

| test | before | now |
|---|---|---|
| `cluster kill`, `pause` and `resume`, and so the troubled night and the program's tests | the worker | its executors, and the worker |
| both fault rigs, and `verify/crowd` | the worker | its executors too |
| `jobs::accounts`, `Machine::stop` | killed the worker | kills its executor |
| `peak_memory_mib`, and the sockets in `jobs::cut_links` | the worker's | its executor's |
| the simulator's oracle of garbage collection | no block that a job's pin saw may go; it failed 4 of 149 seeds once pins were narrowed | the same, but a narrowed pin of a job whose *spec* has no `data` needs only its input's blocks |
