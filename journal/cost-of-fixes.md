# What the fixes to `e9bd3a6` cost

At the last timing the troubled night was no slower. Renames are 30% slower (20% at the timing before), stats 17% (3%), creates 15% (10%) and random writes 11% (13%). We did not
look for which fixes are the cause, though a move now writes more rows. Data folders of `e9bd3a6`, `4b73d99` and `4fc7029` are refused, and nothing converts them.

## Speed

### At `5a96348`

`e9bd3a6` (before) and `5a96348` (after) were timed as below. These are all the runs.

| | before | after | before | after | before | after | median before | median after |
|---|---|---|---|---|---|---|---|---|
| **troubled night, s** | 11.2 | 10.8 | 11.0 | 10.6 | 10.2 | 10.6 | **11.0** | **10.6** |
| its longest write stall, s | 0.62 | 0.61 | 0.62 | 0.60 | 0.62 | 0.61 | 0.62 | 0.61 |
| its commit p99, ms | 506 | 519 | 504 | 498 | 510 | 508 | 506 | 508 |
| its analysts' p99, ms | 30 | 28 | 29 | 27 | 28 | 27 | 29 | 27 |
| its small jobs' p99, s | 0.24 | 0.23 | 0.23 | 0.21 | 0.28 | 0.22 | 0.24 | 0.22 |
| writing, MB/s | 1,089 | 1,004 | 1,031 | 1,064 | 985 | 950 | 1,031 | 1,004 |
| reading, MB/s | 7,078 | 6,542 | 6,526 | 6,432 | 6,889 | 6,657 | 6,889 | 6,542 |
| random writes, thousands a second | 18.8 | 18.2 | 20.9 | 18.8 | 21.3 | 18.5 | 20.9 | 18.5 |
| creates, thousands a second | 82.3 | 70.8 | 86.9 | 74.5 | 83.5 | 71.1 | 83.5 | 71.1 |
| renames, thousands a second | 78.0 | 58.2 | 83.3 | 60.7 | 84.9 | 56.0 | 83.3 | 58.2 |
| stats, thousands a second | 334 | 273 | 365 | 293 | 347 | 287 | 347 | 287 |

The nights' seeds were 3546027976, 1144977978, 3416597737, 861076644, 2008144505 and 1813313346. For random writes, creates, renames and stats every run after is slower than every run before.
The processors waited for the host for 3 s at most in each. The mount, Python and later fixes were not timed.

### At `eca285c`

`e9bd3a6` (before) and `eca285c` (after) were timed as below. These are all the runs.

| | before | after | before | after | before | after | median before | median after |
|---|---|---|---|---|---|---|---|---|
| **troubled night, s** | 13.5 | 11.9 | 11.0 | 11.0 | 10.2 | 12.4 | **11.0** | **11.9** |
| its longest write stall, s | 0.61 | 0.61 | 0.62 | 0.61 | 0.62 | 0.63 | 0.62 | 0.61 |
| its commit p99, ms | 476 | 506 | 514 | 496 | 513 | 499 | 513 | 499 |
| its analysts' p99, ms | 26 | 24 | 23 | 23 | 22 | 22 | 23 | 23 |
| its small jobs' p99, s | 0.34 | 0.24 | 0.36 | 0.27 | 0.22 | 0.27 | 0.34 | 0.27 |
| writing, MB/s | 999 | 912 | 1,002 | 967 | 1,029 | 920 | 1,002 | 920 |
| reading, MB/s | 6,378 | 6,158 | 6,128 | 6,844 | 6,057 | 6,024 | 6,128 | 6,158 |
| random writes, thousands a second | 17.9 | 17.1 | 20.0 | 18.1 | 20.4 | 17.4 | 20.0 | 17.4 |
| creates, thousands a second | 78.7 | 70.9 | 79.1 | 71.7 | 80.2 | 70.1 | 79.1 | 70.9 |
| renames, thousands a second | 71.1 | 57.6 | 75.7 | 61.6 | 78.0 | 60.3 | 75.7 | 60.3 |
| stats, thousands a second | 289 | 297 | 307 | 306 | 330 | 288 | 307 | 297 |
| processors' wait for the host, s in all | 36 | 12 | 3 | 4 | 1 | 23 | 3 | 12 |

The nights' seeds were 3886430356, 1906528592, 2854933120, 491746650, 3942729643 and 4241800974. For writing, creates and renames every run after is slower than every run before.
The slowest night of each program is the one in which its processors waited longest. The mount, Python and later fixes were not timed.

### At `c3b83b6`

`e9bd3a6` (before) and `c3b83b6` (after) were timed alternately, on the kind of machine and with the commands that are given below. These are all the runs.

| | before | after | before | after | before | after | median before | median after |
|---|---|---|---|---|---|---|---|---|
| **troubled night, s** | 13.1 | 13.1 | 10.5 | 10.6 | 10.1 | 9.9 | **10.5** | **10.6** |
| its longest write stall, s | 0.64 | 0.63 | 0.62 | 0.60 | 0.61 | 0.61 | 0.62 | 0.61 |
| its commit p99, ms | 502 | 498 | 524 | 501 | 507 | 517 | 507 | 501 |
| its analysts' p99, ms | 27 | 31 | 29 | 28 | 24 | 32 | 27 | 31 |
| its small jobs' p99, s | 0.31 | 0.28 | 0.25 | 0.32 | 0.24 | 0.20 | 0.25 | 0.28 |
| writing, MB/s | 996 | 984 | 1,046 | 996 | 1,052 | 965 | 1,046 | 984 |
| reading, MB/s | 6,088 | 5,627 | 6,460 | 4,967 | 6,643 | 6,048 | 6,460 | 5,627 |
| random writes, thousands a second | 13.9 | 15.9 | 19.4 | 17.8 | 20.2 | 17.1 | 19.4 | 17.1 |
| creates, thousands a second | 72.0 | 67.7 | 79.7 | 68.3 | 78.3 | 66.9 | 78.3 | 67.7 |
| renames, thousands a second | 68.6 | 58.1 | 80.2 | 54.7 | 78.4 | 54.8 | 78.4 | 54.8 |
| stats, thousands a second | 242 | 295 | 350 | 304 | 298 | 274 | 298 | 295 |
| processors' wait for the host, s in all | 57 | 54 | 0 | 1 | 0 | 1 | 0 | 1 |

The nights' seeds were 1249424482, 3068978175, 2885367426, 2846287715, 359433808 and 3288454839. For reading, creates and renames every run after is slower than every run before.
The quiet and bare nights, the mount, Python and later fixes were not timed.

### At `5f6bbe9`

`e9bd3a6` (before) and `5f6bbe9` (after) were timed alternately, in this order, on a 32-core machine that ran nothing else. It was
virtual, and its host had other tenants. These are all the runs: there was no warm-up, and every command exited 0.

    cargo build --release --locked --bin pactfs
    pactfs bench night --troubled --json; pactfs bench stream --json; pactfs bench meta --json

| | before | after | before | after | before | after | median before | median after |
|---|---|---|---|---|---|---|---|---|
| **troubled night, s** | 14.6 | 13.6 | 12.4 | 11.4 | 11.7 | 12.2 | **12.4** | **12.2** |
| its longest write stall, s | 0.63 | 0.64 | 0.63 | 0.61 | 0.62 | 0.62 | 0.63 | 0.62 |
| its commit p99, ms | 499 | 500 | 503 | 495 | 507 | 492 | 503 | 495 |
| its analysts' p99, ms | 30 | 26 | 23 | 20 | 24 | 24 | 24 | 24 |
| its small jobs' p99, s | 0.58 | 0.32 | 0.34 | 0.26 | 0.29 | 0.29 | 0.34 | 0.29 |
| writing, MB/s | 984 | 904 | 953 | 989 | 916 | 881 | 953 | 904 |
| reading, MB/s | 6,175 | 5,813 | 4,834 | 6,367 | 6,343 | 5,504 | 6,175 | 5,813 |
| random writes, thousands a second | 15.5 | 14.1 | 16.2 | 18.5 | 19.1 | 15.7 | 16.2 | 15.7 |
| creates, thousands a second | 73.0 | 65.4 | 80.1 | 74.4 | 76.9 | 67.5 | 76.9 | 67.5 |
| renames, thousands a second | 71.8 | 61.9 | 79.7 | 70.9 | 79.3 | 66.2 | 79.3 | 66.2 |
| stats, thousands a second | 234 | 233 | 320 | 294 | 285 | 291 | 285 | 291 |
| processors' wait for the host, s in all | 68 | 83 | 60 | 9 | 22 | 19 | 60 | 19 |

The nights' seeds were 4045486327, 1020484908, 2384676388, 1949607623, 3809770601 and 645957323. Three runs each show only large
differences. Only for renames is every run after slower than every run before. `e9bd3a6` once took 10.4 s on another machine, so
compare within this table alone.

## Formats, protocols and availability

These come from the Cost paragraphs in [bugs/](bugs), which also give the smaller costs and the requests that are now refused as unsound.

### Up to `4b73d99`

| what | the change | for |
|---|---|---|
| wire | `pactfs/4` to `pactfs/5`: block sums, datanodes' orders and reports, messages between namenodes, `Room`, `Check`, held files, a path's final slash | [copies-of-a-block-can-differ](bugs/copies-of-a-block-can-differ.md), [wait-safe-passes-with-dead-disk](bugs/wait-safe-passes-with-dead-disk.md), [run-mount-removes-wrong-link](bugs/run-mount-removes-wrong-link.md), [trailing-slash-replaces-file](bugs/trailing-slash-replaces-file.md) and others |
| namenodes' store | format 4 to 5: its header, old times, and the rows of blocks, datanodes, sessions and fates | [foreign-store-joins-beside-own-log](bugs/foreign-store-joins-beside-own-log.md), [snapshot-shows-later-times](bugs/snapshot-shows-later-times.md), [hard-link-reopens-file-in-snapshot](bugs/hard-link-reopens-file-in-snapshot.md) and others |
| namenodes' log | format 2 to 3 | [restored-namenodes-take-empty-filesystem](bugs/restored-namenodes-take-empty-filesystem.md) |
| datanodes' slots | version 2 to 3 | [copies-of-a-block-can-differ](bugs/copies-of-a-block-can-differ.md) |
| jobs' records | `jobs 2` to `jobs 3`, and `win 3` to `win 4` | [up-to-date-ignores-listings-and-transaction](bugs/up-to-date-ignores-listings-and-transaction.md), [chain-up-to-date-while-predecessor-reruns](bugs/chain-up-to-date-while-predecessor-reruns.md) |
| participants' protocol | new requests; its version is still 1 | [python-lost-file-hidden-from-run](bugs/python-lost-file-hidden-from-run.md), [run-mount-hides-writes-from-commands](bugs/run-mount-hides-writes-from-commands.md) |
| session ids | 19 digits | [block-ids-repeat-with-the-clock](bugs/block-ids-repeat-with-the-clock.md) |
| local files | two optional fields for revoking keys; a third line in pid files; accounts are listed in `/var/lib/pactfs-accounts` | [stolen-key-cannot-be-shut-out](bugs/stolen-key-cannot-be-shut-out.md), [copied-cluster-folder-drives-original](bugs/copied-cluster-folder-drives-original.md), [two-workers-share-an-account](bugs/two-workers-share-an-account.md) |
| JSON | two more fields from `fsck`; attempts have the cause `no_room` | [scattered-rot-erases-filesystem](bugs/scattered-rot-erases-filesystem.md), [brief-full-datanodes-fail-job](bugs/brief-full-datanodes-fail-job.md) |
| all writes | wait for an operator after more losses than are promised, and wait if every store is damaged | [restored-namenodes-take-empty-filesystem](bugs/restored-namenodes-take-empty-filesystem.md), [brief-disk-error-erases-filesystem](bugs/brief-disk-error-erases-filesystem.md) |
| writes that add | wait and then fail, with one namenode in its reserve and another down | [unequal-namenode-disks-stop-all-commits](bugs/unequal-namenode-disks-stop-all-commits.md) |
| a cold start | waits until a foreign namenode is emptied or declared lost | [one-foreign-disk-replaces-filesystem](bugs/one-foreign-disk-replaces-filesystem.md) |
| a damaged namenode | stops again and again if a sector never reads; if all three are damaged, a view of two stays at two | [brief-disk-error-erases-filesystem](bugs/brief-disk-error-erases-filesystem.md), [damaged-namenode-is-admitted](bugs/damaged-namenode-is-admitted.md) |
| catching up | starts again if its receiver pauses for 3 s or its source hangs; meanwhile there may be one stale copy fewer | [checkpoint-fills-its-source](bugs/checkpoint-fills-its-source.md), [returning-namenode-waits-on-hung-disk](bugs/returning-namenode-waits-on-hung-disk.md), [half-full-namenode-never-rejoins](bugs/half-full-namenode-never-rejoins.md) |
| declaring a namenode lost | is refused while a second is missing | [stale-declare-lost-loses-commits](bugs/stale-declare-lost-loses-commits.md) |
| full namenodes | a user who ran about 6,000 commands in an hour waits for room; a removal may be refused; a mount's change takes `--timeout` to fail | [renewals-fill-namenode-disks](bugs/renewals-fill-namenode-disks.md), [removals-fill-namenodes-for-good](bugs/removals-fill-namenodes-for-good.md), [brief-full-namenodes-fail-mount-writes](bugs/brief-full-namenodes-fail-mount-writes.md) |
| `wait-safe`, drains and `forget` | `wait-safe` waits for a started namenode to read its store, and for a dead one of two machines; a drain waits for room that is as widely spread; `forget` needs `--force` while any block is lost | [restored-live-backup-gives-wrong-answers](bugs/restored-live-backup-gives-wrong-answers.md), [rack-returns-and-its-copies-are-deleted](bugs/rack-returns-and-its-copies-are-deleted.md), [forget-gives-up-last-copies](bugs/forget-gives-up-last-copies.md) |
| a restarted datanode | holds up a commit until it has read that transaction's blocks | [fsck-skips-open-transactions-copies](bugs/fsck-skips-open-transactions-copies.md) |
| a stalled datanode | is given up after up to 10 s, not 5 | [put-fails-on-slow-link](bugs/put-fails-on-slow-link.md) |
| a starved command | may outstay `--timeout` by 10 s, and at worst by five minutes, for each wait | [starved-client-gives-up](bugs/starved-client-gives-up.md) |
| a busy user or machine | sees connections break beyond 1 GiB under way at one node, or at a full port | [one-user-fills-a-nodes-memory](bugs/one-user-fills-a-nodes-memory.md), [silent-sockets-delay-commands](bugs/silent-sockets-delay-commands.md) |
| keys | revoking needs each node restarted, and `rekey` the cluster stopped | [stolen-key-cannot-be-shut-out](bugs/stolen-key-cannot-be-shut-out.md) |
| jobs | one whose task looks at over about 2,000 paths can only be run afresh; at most 20,000 entries are shipped; a dependent that meets its user's limit must be resumed by hand | [up-to-date-ignores-listings-and-transaction](bugs/up-to-date-ignores-listings-and-transaction.md), [shipped-folders-spin-worker-after-cancel](bugs/shipped-folders-spin-worker-after-cancel.md), [burst-of-submissions-blocks-all-jobs](bugs/burst-of-submissions-blocks-all-jobs.md) |
| mounts | a transaction fails if an outsider keeps its file open to read and write for 30 s after the command; after lost writes an idle writer keeps the file from being read; a `stat` may wait 1 s | [run-mount-commits-without-mapped-writes](bugs/run-mount-commits-without-mapped-writes.md), [reader-discards-unclosed-writes](bugs/reader-discards-unclosed-writes.md), [write-at-end-overwrites-append](bugs/write-at-end-overwrites-append.md) |
| snapshots | a colleague may be refused a removed name of a file that is open to him under another | [hard-link-reopens-file-in-snapshot](bugs/hard-link-reopens-file-in-snapshot.md) |

### Since `4b73d99`

Jobs whose tasks look at over 2,000 paths can be resumed again, and snapshots no longer refuse a file that is open under another name.

| what | the change | for |
|---|---|---|
| wire | `pactfs/5` to `pactfs/6`: new requests of clients and datanodes, two more fields in `Stat`, messages between namenodes, datanodes' reports, and requests to the scheduler | [moved-working-folder-is-stale](bugs/moved-working-folder-is-stale.md), [file-moved-in-two-steps-is-lost](bugs/file-moved-in-two-steps-is-lost.md), [deep-tree-stops-walks](bugs/deep-tree-stops-walks.md), [empty-restart-makes-new-filesystem](bugs/empty-restart-makes-new-filesystem.md), [late-submission-revives-cancelled-job](bugs/late-submission-revives-cancelled-job.md) and others |
| namenodes' store | format 5 to 6: rows from a file to its folders, fates, eras of extents, staged copies, who changed a file, and a row for each epoch that is never dropped | [link-count-counts-removed-tree](bugs/link-count-counts-removed-tree.md), [scattered-file-cannot-be-truncated](bugs/scattered-file-cannot-be-truncated.md), [scattered-file-cannot-be-copied](bugs/scattered-file-cannot-be-copied.md), [rewritten-file-changed-in-same-batch](bugs/rewritten-file-changed-in-same-batch.md), [older-backups-overtake-newer-namenode](bugs/older-backups-overtake-newer-namenode.md) |
| namenodes' log | format 3 to 4 | [young-namenode-folder-is-misread](bugs/young-namenode-folder-is-misread.md) |
| truncations | one commit may cut at most 200,000 pieces from files that have each been cut twice nearer to their start, counting at most 8,192 for each | [empty-eras-slow-the-sequencer](bugs/empty-eras-slow-the-sequencer.md) |
| namenodes' disks | 32 MiB are held back | [full-namenodes-take-no-removal](bugs/full-namenodes-take-no-removal.md) |
| datanodes' folders | format 2 | [old-datanode-folder-is-touched](bugs/old-datanode-folder-is-touched.md) |
| jobs' records | `jobs 3` to `jobs 4`, and `win 4` to `win 5` | [passing-name-in-listed-folder-is-missed](bugs/passing-name-in-listed-folder-is-missed.md), [many-reads-bar-resume](bugs/many-reads-bar-resume.md), [forged-publication-defeats-cancel](bugs/forged-publication-defeats-cancel.md) |
| participants' protocol | version 1 to 2 | [joined-build-mismatch](bugs/joined-build-mismatch.md) |
| a first start | waits for every datanode, and namenodes' files list them | [silent-datanodes-go-unheard](bugs/silent-datanodes-go-unheard.md) |
| a store too damaged to name its last commit | takes its room until an operator removes it | [short-log-speaks-for-unreadable-store](bugs/short-log-speaks-for-unreadable-store.md) |
| repair | reads another copy before a corrupt one goes, and `fsck` waits for that | [three-rotten-copies-lose-a-good-chunk](bugs/three-rotten-copies-lose-a-good-chunk.md), [second-fsck-finds-the-same-copy](bugs/second-fsck-finds-the-same-copy.md) |
| what tasks remove | keeps its space until the job publishes, or its user removes it; one task can remove 120,000 files one by one, where it could 240,000 | [file-moved-in-two-steps-is-lost](bugs/file-moved-in-two-steps-is-lost.md) |
| a job on datanodes that stay full | may take 45 minutes to fail, not four, if a task had duplicates | [duplicates-use-up-retries](bugs/duplicates-use-up-retries.md) |
| a dead worker | holds its pins for 40 s, not 20 | [paused-worker-loses-its-attempts](bugs/paused-worker-loses-its-attempts.md) |
| a worker that may not mount | runs one user's tasks at a time | [unprivileged-worker-shows-commands](bugs/unprivileged-worker-shows-commands.md) |
| a job's leftovers in `/tmp` and `/dev/shm` | are removed, so a later job cannot use them | [task-leaves-shared-memory](bugs/task-leaves-shared-memory.md) |
| an administrator | must give the real path where a user's link leads to what only a group may read | [admin-reads-follow-users-link](bugs/admin-reads-follow-users-link.md) |
| mounts | keep up to 64 MiB for each file being written, and take turns at a file that they may map for writing. Its other writers wait 20 ms or so, or 20 s for a mount that has stopped | [rename-just-after-commit-fails-reader](bugs/rename-just-after-commit-fails-reader.md), [store-of-an-outdated-byte-is-lost](bugs/store-of-an-outdated-byte-is-lost.md) |
| Python | importing `pactfs.fsspec` wraps the standard library's ways to start threads, processes and pools' tasks; an unrelated thread's write by URL needs `join=False` while a transaction is open | [tracking-of-late-work-harms-sound-programs](bugs/tracking-of-late-work-harms-sound-programs.md), [fsspec-url-on-own-thread-escapes-transaction](bugs/fsspec-url-on-own-thread-escapes-transaction.md) |

### Since `4fc7029`

A job on datanodes that stay full fails after four minutes again, and a worker that is killed holds its pins for 20 s again.

| what | the change | for |
|---|---|---|
| wire | `pactfs/6` to `pactfs/7`: leases on files, renewal of a slow put's tickets, an empty frame, `ExpectLasting`, `WorkerEnded`, tasks' records, and a field in a namenode's request for batches | [store-of-an-outdated-byte-is-lost](bugs/store-of-an-outdated-byte-is-lost.md), [put-fails-on-a-very-slow-link](bugs/put-fails-on-a-very-slow-link.md), [replacing-destroys-what-tasks-put-there](bugs/replacing-destroys-what-tasks-put-there.md), [killed-workers-transactions-last-longer](bugs/killed-workers-transactions-last-longer.md), [emptied-namenode-fills-up-again](bugs/emptied-namenode-fills-up-again.md) |
| namenodes' store and log | format 6 to 7, and 4 to 5: rows for leases, and more in the rows of sessions and of blocks under repair | [store-of-an-outdated-byte-is-lost](bugs/store-of-an-outdated-byte-is-lost.md), [wait-safe-passes-half-repaired-block](bugs/wait-safe-passes-half-repaired-block.md) |
| jobs' records | `jobs 4` to `jobs 5`, and `win 5` to `win 6`; they hold more, so a large job sooner reaches the limit beyond which it can only be run afresh | [moved-folder-hides-anothers-replacement](bugs/moved-folder-hides-anothers-replacement.md) |
| a first start | waits for every datanode that has a key, and namenodes' files list them | [silent-datanodes-go-unheard](bugs/silent-datanodes-go-unheard.md) |
| a namenode's unreadable store | keeps its room until an operator removes it | [short-log-speaks-for-unreadable-store](bugs/short-log-speaks-for-unreadable-store.md) |
| a file that a mount may map for writing | a mount that is paused or killed stalls its other writers for 20 s, or 25 s across a failover, and so can any user who may write it; a writer with a shorter `--timeout` fails | [store-of-an-outdated-byte-is-lost](bugs/store-of-an-outdated-byte-is-lost.md), [unsynced-store-mixes-with-later-write](bugs/unsynced-store-mixes-with-later-write.md) |
| a connection that has just been slow | is given up after 15 to 20 s of silence, not 5 | [put-fails-on-a-very-slow-link](bugs/put-fails-on-a-very-slow-link.md) |
| `forget` | needs `--force` for a datanode that has ever lost a copy, while any block is missing | [forget-passes-drained-unmounted-disk](bugs/forget-passes-drained-unmounted-disk.md) |
| a sort of very many maps | slows once its indexes outgrow their budgets: 83 s, not 23, for 4,000 maps with `--memory 256MiB` | [indexes-of-runs-fill-a-worker](bugs/indexes-of-runs-fill-a-worker.md) |
| tasks | can leave nothing above `$PACTFS_OUT`, nor in an output that is to be replaced | [results-above-the-output-are-lost](bugs/results-above-the-output-are-lost.md), [replacing-destroys-what-tasks-put-there](bugs/replacing-destroys-what-tasks-put-there.md) |
| jobs on full namenodes | beyond a shared 1 MiB, lose their last lines of log, and wait to start | [submitted-jobs-use-up-reserve](bugs/submitted-jobs-use-up-reserve.md) |
| task accounts | never pass on by themselves, so an operator must free a range that is used up | [account-passes-on-with-files](bugs/account-passes-on-with-files.md) |
| a copy of over 4,096 pieces | conflicts with any write to its original | [million-pieces-cannot-be-copied](bugs/million-pieces-cannot-be-copied.md) |
| commands | `cp` follows a link unless it has `-r`, and `batch` refuses fields that it does not know | [cp-copies-link-not-file](bugs/cp-copies-link-not-file.md), [batch-ignores-misspelt-field](bugs/batch-ignores-misspelt-field.md) |
| Python | closing an empty or compressed file scans the heap, about 11 ms | [file-published-beneath-open-writer](bugs/file-published-beneath-open-writer.md) |

### Since `06686bb`

No version number changed, and an independent tester had `06686bb` and `5ae6938` read each other's data folders. The first four rows add to what is stored, in encodings that there already were.

| what | the change | for |
|---|---|---|
| a namenode's log | a failover that aborts batches leaves a copy of them in `log/*.cut`, until an operator removes it | [undecided-commit-is-cut-after-restores](bugs/undecided-commit-is-cut-after-restores.md) |
| a corrupt copy | has a row, in the table of lost copies | [restart-forgets-known-rot](bugs/restart-forgets-known-rot.md) |
| a job with `keep_going` | has a link beside its folder, through which `$PACTFS_OUT` leads | [resume-changes-pactfs-out](bugs/resume-changes-pactfs-out.md) |
| a task's record | also says what it has changed in place, so it sooner grows too large | [resumed-data-shows-own-touch](bugs/resumed-data-shows-own-touch.md) |
| a resumed job | fails if `data` has shown it its own changes | [resumed-data-shows-own-writes](bugs/resumed-data-shows-own-writes.md) |
| a job that adds a folder to one that it has listed | is stale once anybody else puts anything there | [new-parent-of-output-hides-new-files](bugs/new-parent-of-output-hides-new-files.md) |
| a datanode that was written off and returns | reads all that it keeps, and `wait-safe` waits for that | [returning-copies-still-displace-good-ones](bugs/returning-copies-still-displace-good-ones.md), [restart-lets-unread-copies-displace-good-ones](bugs/restart-lets-unread-copies-displace-good-ones.md) |
| `drain` and `forget` of a dead datanode | wait for lost blocks and for open transactions, and after a failover for all older writers | [drain-passes-written-off-datanode](bugs/drain-passes-written-off-datanode.md), [failover-lets-drain-pass-open-blocks](bugs/failover-lets-drain-pass-open-blocks.md) |
| `declare-lost` | is refused beside a namenode on an empty folder | [declare-lost-beside-a-blank-namenode](bugs/declare-lost-beside-a-blank-namenode.md) |
| compaction | waits while the datanodes that would keep a file's spread are full or down | [compaction-leaves-old-data-on-one-machine](bugs/compaction-leaves-old-data-on-one-machine.md) |
| a mount with pages that can be stored to | reads 8 KiB at a time about 2.6 times slower, and writes to its readers' memory itself; AIO on an everyday mount waits for each transfer | [read-into-a-mapping-is-lost](bugs/read-into-a-mapping-is-lost.md) |
| a mount with any file open | sends 50 more requests a second | [sendfile-misses-growth](bugs/sendfile-misses-growth.md) |
| `get` | waits for the local disk | [get-names-a-copy-that-is-not-on-disk](bugs/get-names-a-copy-that-is-not-on-disk.md) |
| Python | relies on two offsets in CPython's frames, and an append through a cache reads the whole file twice | [commit-crashes-in-a-finalizer](bugs/commit-crashes-in-a-finalizer.md), [cache-late-download-undoes-write](bugs/cache-late-download-undoes-write.md) |
