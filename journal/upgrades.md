# How is a cluster upgraded while it works, and rolled back?

## The problem

A new version refused the old one's connections, disks and jobs. Six marks said so, each with a number of its own: the TLS protocol's name, the log, the store, a
datanode's slot, the scheduler's records and the wins. The only way across was to copy every file to a second cluster.

Postcard makes this harder than it is with a tagged encoding. Its bytes name no fields, so a message with one more field in the middle does not fail. It decodes to something else.

## One number, and one commit

The design is the usual one, as with Kafka's metadata version or HDFS's `finalize`. A single *format* covers disk and wire. A connection uses the newest that both ends know.
What is stored uses the cluster's format in force, which is a row, and `finalize` is the commit that raises it. None of the alternatives below was built; they were weighed on paper.

**How one type serves two formats.**

| option | why not, or why |
|---|---|
| Only ever append variants | A new field in `AttemptReport` would need a second copy of it, and of each message and record that holds one. |
| A tagged encoding, such as protobuf | Every row and message would pay for tags on the one coordinator, and every type would be rewritten. |
| **A field says since when it exists, and the encoder is told the format** | One line for a field, and no byte for those who do not use it. Serde passes no context, so the format is in a thread-local. |

Where no format is named, it is the first. So a path that someone forgets drops the new field, which that feature's test sees. Had the default been the newest, it would
have broken rollback, which few tests see. Signatures and hashes also stay the same across releases.

**How the operator learns what each node runs.** Nodes could check in with the coordinator. That is a thousand more calls every few seconds, for ever, and a table that
is empty after each failover. Instead `admin upgrade` asks each node itself, in a TLS protocol that never changes. Nodes ask the namenodes for the format when they start, when
an administrator asks about them, and while an upgrade is pending. Between upgrades nothing is sent.

**One phase or two.** Marking every namenode's folder before the commit would leave an interrupted `finalize` with some nodes able to go back and others not. With one
commit it has happened or it has not, and folders are marked afterwards. An old namenode that starts in between finds the row and stops.

**Clients.** They store nothing themselves, so they are served in their old format after `finalize` too. Six hundred analysts need not unmount on the day.

## Draining a worker

Restarting a worker kills its attempts, and loses the output of small maps, which only it holds. So on `SIGUSR1` it takes no more work, and exits when the scheduler says that nothing would be lost.
`SIGTERM` still stops it at once, since a machine that shuts down should not wait hours for a task.

**The first version was wrong.** Runs could be saved only once their job was sealed, so the worker waited for that. I took that for a short wait, and its test, with one job, passed. In a night,
fair shares advance all 40 jobs together, and most are sealed near the end. The first of four workers took 90 s to drain, of a night of 103 s. Now the worker commits those maps itself,
by the same transaction that a long map uses, and enrols again to say so.

| a night of 1,206 tasks; four workers, each replaced three times | to replace all four | attempts | interrupted | counted as recomputed |
|---|---|---|---|---|
| killed | | 1,427 | 16 | 14 |
| drained, waiting for the seal | 91 s, and then the night was over | | | |
| drained, committing their runs | 4 s | 1,206 | 0 | 0 |

Each map lasted at least 1 s. These are debug builds on a busy machine, so the counts mean more than the times. The first row also showed that the job's counters miss most maps that run again: 221 attempts
were extra, and the counters explain 30. So the check now also requires exactly one attempt for each task.

## Keeping the promise

A test must fail when a format changes by accident. Golden bytes cover only the values that somebody listed. Tracing types through serde needs a list of roots too, and
most rows are private types. So `pactfs-schema` parses the source, and prints every type that can be decoded, less what later formats added. A new row is covered without anyone
remembering it. The price is that renaming a field also fails the test, and is recorded again by a command. Layouts that are written by hand are covered by the recorded folders instead.

## The demonstration

Commit `8d3d0f7` knows only format 1. Its successor, `b664f18`, adds format 2, which makes two changes:

- **A session names its client's machine.** That changes the request that opens it, the list of open transactions, and the session's row on every namenode's disk. An operator who finds
  an old transaction in `txn list` can now tell where it runs.
- **An attempt says how long its commit took.** That is a field in the middle of a worker's report, of the scheduler's answers, and of each line of a stored timeline.

Both are worth having, and both were made now so that there would be a change to show. Neither changes the layout of a datanode's segments, or of a namenode's log or store, apart from the folder's mark.

`verify/upgrade` ran between debug builds of those two commits, with `--scale 1 --copies 2 --hold 0.5 --workers 6 --slots 4`, on one busy machine and in memory. That is the whole night of 40 jobs and 6,000 tasks.
Each map was held for half a second with its transaction open, so that the night would outlast the restarts. Two copies made it fit, and the night was not troubled.

| after | all 17 nodes | tasks done |
|---|---|---|
| 19 s | are upgraded | 805 |
| 41 s | are rolled back | 1,798 |
| 62 s | are upgraded again | 2,845 |
| 63 s | have finalized | 2,896 |
| 132 s | have seen the night out, with a further failover of coordinator and scheduler, and workers drained in turn | 6,000 |

There were exactly 6,000 attempts, and every output was right. The longest stall of a commit was 0.6 s. The night's clients, a mount that wrote 1,443 files, and one transaction that stayed
open throughout all ran the old program, and saw no error. Afterwards each of the five kinds of node was refused with the old program, and the namenode's and the datanode's folders were unchanged by that.
Two earlier runs at this size, on earlier pairs of builds, also had 6,000 attempts. Their longest stalls were 0.2 s and 1.6 s.

To test the check, a scheduler was made to store format 2 before `finalize`. It then took that format to be in force and refused the old workers, so the upgrade stalled at the first of them until the run was stopped.

## What is not shown

- An upgrade on many machines, under systemd, or while nodes also fail. The simulator neither mixes formats nor drains workers.
- A change to the protocol between namenodes, or to a node's own layouts. The format reaches both, and nothing has used it there yet.
- The local socket by which a process joins a transaction is still in format 1, and negotiates nothing. The first change to an operation's fields will have to add that.
- Finalizing rewrites nothing, so the code that reads an old row can never be removed.
