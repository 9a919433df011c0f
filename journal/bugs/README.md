# Bugs

One file for each bug that was found in `e9bd3a6` or later. Each ends with who found it; for the older ones that was worked out afterwards, from the reviews that name them. Those that are still open are under the [known issues](../../README.md#open-bugs).

| name | what went wrong |
|---|---|
| [abandoned-lease-requests-hold-the-coordinator](abandoned-lease-requests-hold-the-coordinator.md) | Requests for a lease kept the coordinator busy long after their sender had gone |
| [abandoned-restore-locks-out-a-good-key](abandoned-restore-locks-out-a-good-key.md) | A restore that was given up locked out a good key |
| [aborted-commit-keeps-mounts-from-another-file](aborted-commit-keeps-mounts-from-another-file.md) | An aborted commit kept mounts from writing a file |
| [absent-datanode-lets-snapshots-fill-the-disks](absent-datanode-lets-snapshots-fill-the-disks.md) | An absent datanode lifted the bound on a user's snapshots |
| [accepted-link-hides-later-change](accepted-link-hides-later-change.md) | A job stayed up to date after a change behind a link that had been accepted |
| [account-passes-on-with-files](account-passes-on-with-files.md) | An account passed on with the files that it had left elsewhere |
| [account-passes-on-with-keys](account-passes-on-with-keys.md) | An account passed on with its keys |
| [acl-entries-that-do-nothing](acl-entries-that-do-nothing.md) | `setfacl` took an entry that barred nobody |
| [admin-cannot-list-users-link](admin-cannot-list-users-link.md) | An administrator's `ls -l` of a user's link was refused |
| [admin-chown-follows-users-link](admin-chown-follows-users-link.md) | An administrator's `chown` gave a user whatever he had linked his folder to |
| [admin-copies-closed-file-in-open-tree](admin-copies-closed-file-in-open-tree.md) | A user's link led an administrator to copy a closed file inside an open tree |
| [admin-copies-file-closed-to-a-group](admin-copies-file-closed-to-a-group.md) | A user's link led an administrator to copy a file that was closed to that user's group |
| [admin-moves-users-folder-out-of-closed-one](admin-moves-users-folder-out-of-closed-one.md) | A user's link led an administrator to move that user's folder out of another's closed one |
| [admin-reads-follow-users-link](admin-reads-follow-users-link.md) | A user's link led an administrator to read another's closed file |
| [admin-writes-follow-users-link](admin-writes-follow-users-link.md) | A user's link led an administrator to overwrite, remove or copy another's files |
| [administration-leaves-no-audit-line](administration-leaves-no-audit-line.md) | Some of an administrator's changes left no line in the audit log |
| [administrator-cannot-cancel-without-scheduler](administrator-cannot-cancel-without-scheduler.md) | An administrator could not cancel a user's job while no scheduler ran |
| [administrators-cp-a-fails-under-an-account](administrators-cp-a-fails-under-an-account.md) | An administrator's `cp -a` of a colleague's file failed in a task |
| [administrators-quota-jams-a-restore](administrators-quota-jams-a-restore.md) | The administrator's quota kept a restore from finishing |
| [afresh-never-ends-beside-the-backup-service](afresh-never-ends-beside-the-backup-service.md) | `create --afresh` never ended beside the service |
| [afresh-reuses-damaged-packs-of-a-killed-afresh](afresh-reuses-damaged-packs-of-a-killed-afresh.md) | `backup create --afresh` built on the damaged packs of a killed run |
| [afresh-waits-for-ever-on-an-unreadable-manifest](afresh-waits-for-ever-on-an-unreadable-manifest.md) | `create --afresh` waited for ever on an unreadable manifest |
| [all-users-reader-fails-when-another-leaves-a-group](all-users-reader-fails-when-another-leaves-a-group.md) | With `--all-users`, a reader failed when another user left a group |
| [all-users-watch-shows-a-closed-folders-names](all-users-watch-shows-a-closed-folders-names.md) | With `--all-users`, a watch shows the names in a closed folder (open) |
| [allocation-loses-what-its-steps-left-in-their-home](allocation-loses-what-its-steps-left-in-their-home.md) | An allocation lost what its steps had left in their home |
| [anothers-append-hides-own-writes](anothers-append-hides-own-writes.md) | Somebody else's append hid from a resumed job that `data` showed its own writes |
| [anothers-snapshots-stop-a-user-with-jobs](anothers-snapshots-stop-a-user-with-jobs.md) | Another's snapshots stopped a user who had jobs waiting |
| [answered-put-still-queued](answered-put-still-queued.md) | A datanode said that a put which it had answered was still queued |
| [append-after-overwrite-fails-readers](append-after-overwrite-fails-readers.md) | An append after another client's overwrite fails its mount's readers |
| [append-lifts-the-bar-on-a-file-with-lost-writes](append-lifts-the-bar-on-a-file-with-lost-writes.md) | An append let a file with lost writes be put in place |
| [append-outlives-a-later-truncation](append-outlives-a-later-truncation.md) | An append outlives a later truncation |
| [append-tells-wrong-position](append-tells-wrong-position.md) | After an append, the descriptor's position can be wrong (open) |
| [appenders-of-one-log-get-io-errors](appenders-of-one-log-get-io-errors.md) | Thousands of appenders of one log get `EIO` (open) |
| [appenders-output-cannot-seek-in-a-transaction](appenders-output-cannot-seek-in-a-transaction.md) | In a mounted transaction, a program that asks for the position of its `>>` fails |
| [appenders-pages-give-estale](appenders-pages-give-estale.md) | A descriptor with `O_RDWR` and `O_APPEND` gets `ESTALE` beside another client's append (open) |
| [appenders-truncate-cuts-anothers-append](appenders-truncate-cuts-anothers-append.md) | A Python appender's `truncate` cut off another's append |
| [array-that-fills-one-file-is-killed](array-that-fills-one-file-is-killed.md) | An array that filled one file was killed while it queued |
| [arrows-destructor-within-a-call-saves-half-a-file](arrows-destructor-within-a-call-saves-half-a-file.md) | A destructor of Arrow's that runs within a call saves half a file (open) |
| [asyncio-task-joins-anothers-transaction](asyncio-task-joins-anothers-transaction.md) | One asyncio task's write by URL was lost when another task's transaction aborted |
| [atomic-directive-is-ignored](atomic-directive-is-ignored.md) | `#PACTFS --atomic` was ignored if it was indented or followed a command |
| [atomic-rerun-copies-a-spoilt-log-by-command](atomic-rerun-copies-a-spoilt-log-by-command.md) | An atomic script copied a spoilt log with a command |
| [atomic-rerun-empties-its-log](atomic-rerun-empties-its-log.md) | An atomic script's second run emptied its log |
| [atomic-rerun-fails-for-a-helpers-stderr](atomic-rerun-fails-for-a-helpers-stderr.md) | An atomic script failed for a helper's stderr |
| [atomic-rerun-fails-for-a-steps-helper](atomic-rerun-fails-for-a-steps-helper.md) | An atomic script failed for a step's helper |
| [atomic-rerun-reads-its-aborted-runs-output](atomic-rerun-reads-its-aborted-runs-output.md) | An atomic script read its aborted run's output |
| [atomic-script-commits-half-a-file](atomic-script-commits-half-a-file.md) | An atomic script committed half a file |
| [atomic-script-completes-without-its-output](atomic-script-completes-without-its-output.md) | An atomic script completed without its output |
| [atomic-script-conflicts-with-its-log](atomic-script-conflicts-with-its-log.md) | An atomic script that ran `ls -l` could never commit |
| [atomic-script-fails-on-a-full-worker](atomic-script-fails-on-a-full-worker.md) | An atomic script was `FAILED` when its worker's disk was full |
| [atomic-script-hangs-on-a-steps-daemon](atomic-script-hangs-on-a-steps-daemon.md) | An atomic script hung on a step's daemon |
| [atomic-script-packs-its-output-empty](atomic-script-packs-its-output-empty.md) | An atomic script packed its output empty |
| [atomic-script-that-exports-its-folder-reruns](atomic-script-that-exports-its-folder-reruns.md) | An atomic script that exported its folder ran again and again |
| [atomic-shell-commits-half-of-what-its-exit-cut-short](atomic-shell-commits-half-of-what-its-exit-cut-short.md) | An atomic shell committed half of what its exit had cut short |
| [atomic-shell-misses-a-job-stopped-at-its-end](atomic-shell-misses-a-job-stopped-at-its-end.md) | An atomic shell could commit half of a job that was stopped as it ended (open) |
| [atomic-srun-exits-1-though-it-committed](atomic-srun-exits-1-though-it-committed.md) | An atomic `srun` exited 1 though it had committed |
| [atomic-terminal-takes-timeout-for-a-job](atomic-terminal-takes-timeout-for-a-job.md) | An atomic command on a terminal lost its work to a `timeout` that it had ended |
| [attributes-changed-during-a-job-are-missed](attributes-changed-during-a-job-are-missed.md) | A mode that changed while a job ran could leave it up to date |
| [audit-is-coarser](audit-is-coarser.md) | The audit log does not tell every read apart (open) |
| [aws-cli-takes-a-lost-upload-for-done-after-an-empty-file](aws-cli-takes-a-lost-upload-for-done-after-an-empty-file.md) | After an empty file, the AWS CLI took the next upload for done |
| [backup-has-neither-input-nor-output-of-a-job](backup-has-neither-input-nor-output-of-a-job.md) | A point had neither the input nor the output of a job |
| [backup-restore-that-outlasts-a-restore-publishes-zeros](backup-restore-that-outlasts-a-restore-publishes-zeros.md) | A `backup restore` that waited through a restore published zeros |
| [bad-sector-leaks-its-whole-segment](bad-sector-leaks-its-whole-segment.md) | One bad sector in a segment's table leaked the whole segment |
| [balancers-page-makes-a-backup-damaged](balancers-page-makes-a-backup-damaged.md) | A load balancer's page made a backup "damaged" |
| [bare-snapshot-in-transaction](bare-snapshot-in-transaction.md) | The Rust library could make a snapshot inside a transaction |
| [batch-ignores-misspelt-field](batch-ignores-misspelt-field.md) | A `batch` request with a misspelt `txn` committed by itself |
| [batch-reorders-one-transaction](batch-reorders-one-transaction.md) | `batch` ran the requests of a joined transaction in any order |
| [batch-rounds-long-numbers](batch-rounds-long-numbers.md) | `batch` rounded an `id` or a label that was a long number |
| [batch-takes-a-final-dot](batch-takes-a-final-dot.md) | `batch` removed, and `mv` moved, a folder by a path that ends in a dot |
| [batch-takes-txid-for-no-label](batch-takes-txid-for-no-label.md) | A `batch` request that had `txid` in place of `txn` committed by itself |
| [block-ids-repeat-with-the-clock](block-ids-repeat-with-the-clock.md) | Block ids could come again if the clock was rolled back with the namenodes |
| [blockcache-cannot-read](blockcache-cannot-read.md) | `blockcache` could not read |
| [blocks-does-not-join-its-transaction](blocks-does-not-join-its-transaction.md) | `pactfs blocks` read outside the transaction that it was run under |
| [blocks-names-no-datanode-in-a-transaction](blocks-names-no-datanode-in-a-transaction.md) | `pactfs blocks` names no datanode for its transaction's own blocks |
| [brief-disk-error-erases-filesystem](brief-disk-error-erases-filesystem.md) | Two seconds of read errors under all three namenodes erased the filesystem |
| [brief-full-datanodes-fail-job](brief-full-datanodes-fail-job.md) | Datanodes that were full for five seconds failed a job |
| [brief-full-namenodes-fail-mount-writes](brief-full-namenodes-fail-mount-writes.md) | A mount dropped its writes when the namenodes were full for a moment |
| [briefly-full-namenodes-shed-the-snapshots](briefly-full-namenodes-shed-the-snapshots.md) | Briefly full namenodes shed the scheduled snapshots |
| [burst-of-submissions-blocks-all-jobs](burst-of-submissions-blocks-all-jobs.md) | One user's burst of submissions passed the limit on his jobs, and nobody else could submit |
| [busy-mapping-misses-truncation](busy-mapping-misses-truncation.md) | Under `run --mount`, a store was lost after `pactfs truncate` |
| [cache-close-after-commit-loses-the-rest](cache-close-after-commit-loses-the-rest.md) | A write after a cached file's `commit` was lost |
| [cache-create-replaces-a-file-through-a-wrapper](cache-create-replaces-a-file-through-a-wrapper.md) | Through a wrapper, a cache replaced a file in mode `create` |
| [cache-file-closed-at-exit-is-lost](cache-file-closed-at-exit-is-lost.md) | A cache's file that was closed at exit was lost |
| [cache-keeps-aborted-write](cache-keeps-aborted-write.md) | A cache kept the writes of an aborted transaction |
| [cache-keeps-failed-runs-write](cache-keeps-failed-runs-write.md) | A cache can show writes that never committed |
| [cache-keeps-older-download](cache-keeps-older-download.md) | A cache kept the older of two downloads |
| [cache-late-download-undoes-write](cache-late-download-undoes-write.md) | A late download into a cache undid a write |
| [cache-log-closed-by-logging-is-lost-in-silence](cache-log-closed-by-logging-is-lost-in-silence.md) | A log that was written through a cache was lost in silence |
| [cache-loses-overlapping-append](cache-loses-overlapping-append.md) | Of two overlapping appends through a cache, one was lost |
| [cache-open-files-append-empties-file](cache-open-files-append-empties-file.md) | An append by `open_files` through a cache replaced the file |
| [cache-open-files-saves-part-through-a-wrapper](cache-open-files-saves-part-through-a-wrapper.md) | Through a wrapper, a cache saved part of `open_files` |
| [cache-over-a-cache-keeps-an-aborted-write](cache-over-a-cache-keeps-an-aborted-write.md) | A cache above a cache kept an aborted write |
| [cache-over-dirfs-refuses-its-first-write](cache-over-dirfs-refuses-its-first-write.md) | A cache that is given a ready `DirFileSystem` refuses its first write |
| [cache-refetch-fails-only-writer](cache-refetch-fails-only-writer.md) | A reader's download failed the only writer of a cached file |
| [cache-shared-by-processes-loses-appends](cache-shared-by-processes-loses-appends.md) | Processes that shared a cache lost appends |
| [cache-skips-a-subclass-of-pactfilesystem](cache-skips-a-subclass-of-pactfilesystem.md) | A cache skipped the methods of a subclass of `PactFileSystem` |
| [cache-skips-the-put-of-a-dirfs-subclass](cache-skips-the-put-of-a-dirfs-subclass.md) | A cache skipped the `put` of a subclass of `DirFileSystem` |
| [cache-splices-dropped-file](cache-splices-dropped-file.md) | A cached file that was dropped was published within the next one for its path |
| [cache-takes-an-error-for-a-missing-file](cache-takes-an-error-for-a-missing-file.md) | A cache's `exists` took an error for a missing file |
| [cache-transaction-commits-a-replaced-draft-empty](cache-transaction-commits-a-replaced-draft-empty.md) | A cache's transaction committed a replaced draft empty |
| [cache-transaction-create-misses-an-existing-file](cache-transaction-create-misses-an-existing-file.md) | In a cache's transaction, `create` missed a stored file |
| [cache-transaction-is-refused-over-a-wrapper](cache-transaction-is-refused-over-a-wrapper.md) | `simplecache`'s transaction refuses writes through a subclass or a wrapper |
| [cache-transaction-keeps-the-earlier-write-by-a-hard-link](cache-transaction-keeps-the-earlier-write-by-a-hard-link.md) | A cache's transaction kept the earlier write by a hard link |
| [cache-transaction-lists-a-link-to-a-new-file-as-dangling](cache-transaction-lists-a-link-to-a-new-file-as-dangling.md) | A cache's transaction lists a link to its new file as dangling |
| [cache-transaction-lists-a-links-old-size](cache-transaction-lists-a-links-old-size.md) | A cache's transaction listed a link's old size |
| [cache-transaction-reads-old-bytes-beside-a-rewrite](cache-transaction-reads-old-bytes-beside-a-rewrite.md) | A cache's transaction read the stored bytes beside a rewrite |
| [cache-transaction-refuses-open-files](cache-transaction-refuses-open-files.md) | `simplecache`'s transaction refused `open_files` and a file's `commit` |
| [cache-transaction-saves-half-a-file](cache-transaction-saves-half-a-file.md) | `simplecache`'s transaction saved half a file |
| [cache-transaction-that-failed-commits-its-rest](cache-transaction-that-failed-commits-its-rest.md) | The rest of a cache's block commits after a nested one is refused |
| [cache-transaction-that-failed-lets-its-threads-commit](cache-transaction-that-failed-lets-its-threads-commit.md) | Threads commit outside a cache's failed transaction |
| [cache-write-outlives-an-aborted-spec-transaction](cache-write-outlives-an-aborted-spec-transaction.md) | A cache's transaction commits a write of an aborted `spec.transaction` within it |
| [cache-write-removes-the-readers-copy](cache-write-removes-the-readers-copy.md) | A write through a cache removed its readers' copy |
| [cache-writers-share-one-local-file](cache-writers-share-one-local-file.md) | Writers through a cache of fsspec's shared one local file |
| [cached-local-name-goes-with-a-newer-version](cached-local-name-goes-with-a-newer-version.md) | A checked cache's local name goes when its file is fetched again (open) |
| [cached-patch-undoes-own-transactions-write](cached-patch-undoes-own-transactions-write.md) | A patch through a cache can undo a write of its own transaction |
| [caches-aborted-transaction-keeps-changes-over-a-wrapper](caches-aborted-transaction-keeps-changes-over-a-wrapper.md) | A cache's aborted transaction keeps changes that went through a wrapper (open) |
| [caches-closed-file-is-archived-as-a-link](caches-closed-file-is-archived-as-a-link.md) | A cached file's earlier local name is archived as a link |
| [caches-commit-removes-the-local-file](caches-commit-removes-the-local-file.md) | A cached file's local name was gone after its upload |
| [caches-info-drops-an-exclusive-create](caches-info-drops-an-exclusive-create.md) | `info` in `simplecache`'s transaction dropped an exclusive create |
| [caches-local-name-dangles-after-a-later-write](caches-local-name-dangles-after-a-later-write.md) | A cached file's local name goes when its path is written in a transaction |
| [caches-read-text-misses-its-own-writes](caches-read-text-misses-its-own-writes.md) | Some reads in `simplecache`'s transaction missed its own writes |
| [caches-second-close-hides-a-failure](caches-second-close-hides-a-failure.md) | A second `close` of a cache's file returned though the first had failed |
| [caches-transaction-keeps-the-earlier-writer](caches-transaction-keeps-the-earlier-writer.md) | In `simplecache`'s transaction the writer that closed last could lose |
| [caches-transaction-loses-its-own-updates](caches-transaction-loses-its-own-updates.md) | `simplecache`'s transaction lost its own updates |
| [caches-transaction-overwrites-with-mode-create](caches-transaction-overwrites-with-mode-create.md) | `simplecache`'s transaction replaced a file in mode `create` |
| [call-on-a-mount-gives-up-with-anothers](call-on-a-mount-gives-up-with-anothers.md) | A call on a mount gave up when an earlier one did |
| [cancelled-arrays-fill-the-scheduler](cancelled-arrays-fill-the-scheduler.md) | Cancelled arrays filled the scheduler's memory |
| [cancelled-srun-gives-traps-no-time](cancelled-srun-gives-traps-no-time.md) | A cancelled `srun` from a login node gave its traps no time |
| [cancelling-array-on-full-disks-stops-scripts](cancelling-array-on-full-disks-stops-scripts.md) | Cancelling an array on full disks stopped all scripts |
| [capital-m-means-months](capital-m-means-months.md) | `2M` was two months in a flag, and two minutes in a job's spec |
| [cat-exits-0-though-its-file-was-not-saved](cat-exits-0-though-its-file-was-not-saved.md) | A command exited 0 though its output was not saved |
| [cat-in-run-splices-put](cat-in-run-splices-put.md) | Under `run`, `cat` went on in what `put` had written over its file |
| [cat-in-run-splices-two-files](cat-in-run-splices-two-files.md) | Under `run`, `cat` went on in whatever file took its name |
| [chain-of-duplicates-never-ends](chain-of-duplicates-never-ends.md) | On full datanodes a job could go on for ever |
| [chain-up-to-date-while-predecessor-reruns](chain-up-to-date-while-predecessor-reruns.md) | A job was called up to date while the job before it ran again, or had failed |
| [chains-own-chmod-makes-it-stale-at-once](chains-own-chmod-makes-it-stale-at-once.md) | A chain's own `chmod` made it stale at once |
| [changed-block-size-drops-records](changed-block-size-drops-records.md) | A job lost or repeated records if the block size changed while it ran |
| [checked-cache-above-keeps-an-aborted-write](checked-cache-above-keeps-an-aborted-write.md) | A checked cache above a cache kept an aborted write |
| [checked-cache-unpacks-an-inner-caches-old-copy](checked-cache-unpacks-an-inner-caches-old-copy.md) | A checked cache decompresses the old copy of a cache beneath it |
| [checked-filecache-gives-a-failed-runs-bytes](checked-filecache-gives-a-failed-runs-bytes.md) | A checked cache gave the bytes of a failed run |
| [checked-filecache-gives-an-older-threads-download](checked-filecache-gives-an-older-threads-download.md) | A checked cache gave an older thread's download |
| [checked-filecache-keeps-old-bytes](checked-filecache-keeps-old-bytes.md) | A checked `filecache` kept old bytes under a new key |
| [checked-link-count-is-not-validated](checked-link-count-is-not-validated.md) | Two transactions that each counted two links removed both |
| [checked-version-is-not-validated](checked-version-is-not-validated.md) | Two transactions that checked a file's version both committed |
| [checkpoint-fills-its-source](checkpoint-fills-its-source.md) | A namenode that was paused while it fetched a checkpoint filled the disk of its source |
| [checkpoint-passes-for-removed-store](checkpoint-passes-for-removed-store.md) | A namenode that had just stored a checkpoint could stop, saying that its files were removed |
| [chmod-hides-growth](chmod-hides-growth.md) | For a second after `chmod` or `O_TRUNC`, `sendfile` and mappings miss another mount's growth |
| [chmod-in-a-user-namespace-strips-a-groups-rights](chmod-in-a-user-namespace-strips-a-groups-rights.md) | In a user namespace, `chmod u+x` strips another group's rights (open) |
| [chmod-stops-open-descriptor](chmod-stops-open-descriptor.md) | A mode that is closed after `open` stops reads by the open descriptor |
| [chmod-takes-a-sign](chmod-takes-a-sign.md) | `chmod +111` set mode 0111 |
| [chown-and-setfacl-miss-a-tree-with-a-long-path](chown-and-setfacl-miss-a-tree-with-a-long-path.md) | `chown -R` and `setfacl -R` failed on a tree with a long path |
| [clearing-kept-files-stops-jobs](clearing-kept-files-stops-jobs.md) | An administrator who cleared out what failed jobs had kept stopped other jobs |
| [client-cannot-follow-an-earlier-reign](client-cannot-follow-an-earlier-reign.md) | A client cannot follow namenodes that return with an earlier reign (open) |
| [clock-set-back-prolongs-users-snapshots](clock-set-back-prolongs-users-snapshots.md) | A clock that is put right prolongs users' snapshots (open) |
| [clone-leaves-short-blocks-unjoined](clone-leaves-short-blocks-unjoined.md) | Short blocks that a clone shared are not joined once it has gone (open) |
| [close-beneath-an-open-writer-saves-half](close-beneath-an-open-writer-saves-half.md) | A `close` beneath an open writer saves half a file (open) |
| [close-breaks-another-threads-tuple](close-breaks-another-threads-tuple.md) | A stream that was collected could make another thread's `tuple(...)` fail |
| [closed-compressor-saves-nothing](closed-compressor-saves-nothing.md) | Closing a compressor of fsspec's saved nothing |
| [closed-new-folder-bars-resume](closed-new-folder-bars-resume.md) | A job that had given a new folder mode 600 could not be resumed |
| [closed-reader-was-shown-an-append-that-lands-elsewhere](closed-reader-was-shown-an-append-that-lands-elsewhere.md) | A reader that had left was shown an append that landed elsewhere |
| [closed-stdin-empties-file](closed-stdin-empties-file.md) | `put -` with stdin closed emptied the file |
| [closed-stream-reopened-by-name](closed-stream-reopened-by-name.md) | `put /dev/stdin` with stdin closed emptied the file |
| [cluster-start-skips-a-dying-node](cluster-start-skips-a-dying-node.md) | `cluster start` straight after `kill -9` started nothing |
| [cluster-up-obeys-planted-folder](cluster-up-obeys-planted-folder.md) | `cluster up` ran a cluster that another account had planted |
| [coded-block-called-corrupt-while-holders-are-down](coded-block-called-corrupt-while-holders-are-down.md) | A coded block was called corrupt while its holders were down |
| [coded-input-outage-reruns-task](coded-input-outage-reruns-task.md) | A task did not wait for the holders of a coded block |
| [coded-input-outage-with-rot-reruns-task](coded-input-outage-with-rot-reruns-task.md) | A task did not wait if four holders of a coded block were down and a fifth fragment was rotten |
| [coding-puts-a-third-fragment-in-a-rack](coding-puts-a-third-fragment-in-a-rack.md) | Coding put a third fragment in a rack though there was room |
| [cold-coordinator-makes-blocks](cold-coordinator-makes-blocks.md) | A cold coordinator made blocks on older rows |
| [cold-start-serves-before-its-witnesses-report](cold-start-serves-before-its-witnesses-report.md) | A cold start served the older rows just before their witnesses reported |
| [colleagues-file-is-ones-own-in-a-user-namespace](colleagues-file-is-ones-own-in-a-user-namespace.md) | In a user namespace a colleague's file shows as one's own (open) |
| [collected-wrapper-publishes-half-a-file](collected-wrapper-publishes-half-a-file.md) | A wrapper that was collected published half a file |
| [command-aborts-as-it-exits](command-aborts-as-it-exits.md) | A command that had succeeded could die of SIGABRT as it exited |
| [command-crashes-detaching-a-thread](command-crashes-detaching-a-thread.md) | A command could crash while it detached a thread |
| [commit-crashes-beside-a-generator](commit-crashes-beside-a-generator.md) | A commit could crash Python 3.13.0 while another thread dropped a generator |
| [commit-crashes-in-a-collection](commit-crashes-in-a-collection.md) | A commit could crash Python 3.11 if another thread ended during a collection |
| [commit-crashes-in-a-finalizer](commit-crashes-in-a-finalizer.md) | A commit could crash Python 3.11 or 3.12 if a file was left open and another thread's function ended at that moment |
| [commit-freezes-python](commit-freezes-python.md) | A commit could freeze a Python process for good |
| [commit-misses-writer-on-text-or-in-generator](commit-misses-writer-on-text-or-in-generator.md) | A commit missed an open writer on a text file, and h5py's in a generator |
| [commit-publishes-file-that-a-library-holds](commit-publishes-file-that-a-library-holds.md) | A commit published a file that h5py had not finished |
| [commit-refuses-finished-file](commit-refuses-finished-file.md) | A commit can refuse a finished file that was left open |
| [compaction-leaves-old-data-on-one-machine](compaction-leaves-old-data-on-one-machine.md) | Compaction moved old data onto one machine |
| [compressed-cache-keeps-aborted-write](compressed-cache-keeps-aborted-write.md) | A cache with `compression` keeps what was read in an aborted transaction |
| [confirmed-signal-is-never-delivered](confirmed-signal-is-never-delivered.md) | A signal that `scancel` had confirmed was never delivered |
| [contended-open-gives-a-stale-descriptor](contended-open-gives-a-stale-descriptor.md) | A program that opened a file and wrote at once got `ESTALE`, if other mounts did so too |
| [converted-lock-refuses-sound-writes](converted-lock-refuses-sound-writes.md) | A converted lock refused writes that undid nothing |
| [coordinators-clock-ends-keys-and-links](coordinators-clock-ends-keys-and-links.md) | A coordinator's wrong clock ends S3 keys and links (open) |
| [copied-cluster-folder-drives-original](copied-cluster-folder-drives-original.md) | A copy of a local cluster's folder drove the original |
| [copied-output-taken-for-move](copied-output-taken-for-move.md) | A task failed for a move that it had not made, or that could lose nothing |
| [copied-samples-fill-the-scheduler](copied-samples-fill-the-scheduler.md) | Copies of one task's record filled the scheduler with samples of keys |
| [copies-of-a-block-can-differ](copies-of-a-block-can-differ.md) | A user could commit a block whose copies held different bytes |
| [copies-split-hard-linked-fifos-and-links](copies-split-hard-linked-fifos-and-links.md) | Copies split hard-linked FIFOs and symbolic links |
| [copy-from-a-writable-descriptor-is-cut-short](copy-from-a-writable-descriptor-is-cut-short.md) | A copy from a writable descriptor was cut at the old size |
| [copy-from-snapshot-changes-coding-and-copies](copy-from-snapshot-changes-coding-and-copies.md) | `cp --at` took coding and more copies from the folder that it came back to |
| [copy-from-snapshot-misses-another-folders-copies](copy-from-snapshot-misses-another-folders-copies.md) | `cp --at` into another folder did not get that folder's copies |
| [copy-from-snapshot-remakes-parents-with-fewer-copies](copy-from-snapshot-remakes-parents-with-fewer-copies.md) | `cp --at -r` made missing parents without their copies and coding |
| [copy-from-snapshots-mixes-two-snapshots](copy-from-snapshots-mixes-two-snapshots.md) | A copy from `.snapshots` mixed two snapshots |
| [copy-of-busy-file-starves](copy-of-busy-file-starves.md) | A copy of a file that was being appended to took thirty times as long as before |
| [copy-under-a-lost-lock-still-commits](copy-under-a-lost-lock-still-commits.md) | `cat` and `cp` still commit for a program that has lost its lock |
| [corrected-line-loses-its-stderr](corrected-line-loses-its-stderr.md) | A corrected line of `job logs` loses its stderr for good (open) |
| [count-on-lost-snapshot-panics](count-on-lost-snapshot-panics.md) | Counting a file's links could stop a namenode that had just been deposed |
| [cp-at-gives-a-groups-rights-to-another](cp-at-gives-a-groups-rights-to-another.md) | `cp --at` gives a group's rights to another group (open) |
| [cp-copies-link-not-file](cp-copies-link-not-file.md) | `cp` of a symbolic link made another link, and no copy |
| [cp-gives-a-groups-rights-to-another](cp-gives-a-groups-rights-to-another.md) | `pactfs cp` gave one group's rights to another |
| [cp-ignores-folders-copies](cp-ignores-folders-copies.md) | `cp` ignored the number of copies of the folder that it copied into |
| [cp-of-link-destroys-its-target](cp-of-link-destroys-its-target.md) | `cp` of a link onto its own target destroyed that file |
| [cp-onto-an-open-file-keeps-its-group](cp-onto-an-open-file-keeps-its-group.md) | In a user namespace, `cp -p` onto an existing file keeps its group (open) |
| [cp-over-a-log-stops-its-reader](cp-over-a-log-stops-its-reader.md) | `cp` over a log stopped its reader |
| [cp-within-a-mount-empties-its-target-first](cp-within-a-mount-empties-its-target-first.md) | `cp` within a mount showed others an empty file |
| [ctrl-c-commits-half-of-an-atomic-srun](ctrl-c-commits-half-of-an-atomic-srun.md) | Ctrl-C committed half of an atomic `srun` |
| [ctrl-c-leaves-fsspec-transaction-open](ctrl-c-leaves-fsspec-transaction-open.md) | Ctrl-C left `with spec.transaction` open, and later writes were lost in it |
| [ctrl-c-leaves-nested-wrapper-open](ctrl-c-leaves-nested-wrapper-open.md) | Ctrl-C still left a transaction open within two wrappers |
| [ctrl-c-leaves-started-transaction-open](ctrl-c-leaves-started-transaction-open.md) | Ctrl-C can leave open an fsspec transaction that no `with` of its own ends |
| [ctrl-c-swallows-later-writes](ctrl-c-swallows-later-writes.md) | After Ctrl-C an fsspec transaction swallowed later writes |
| [cut-off-scheduler-keeps-its-lease](cut-off-scheduler-keeps-its-lease.md) | A scheduler that was cut off from only the workers, or only the datanodes, kept its lease |
| [cut-off-script-is-failed-not-requeued](cut-off-script-is-failed-not-requeued.md) | A script that was cut off failed, and was not requeued |
| [daemons-mapping-loses-its-lease](daemons-mapping-loses-its-lease.md) | A daemon's mapping lost its lease |
| [damaged-namenode-is-admitted](damaged-namenode-is-admitted.md) | A namenode that knew its store to be damaged was admitted to a view that did not need it |
| [damaged-sort-spill-is-published](damaged-sort-spill-is-published.md) | A byte that changed on a worker's scratch disk was published |
| [damaged-store-without-log-is-deleted](damaged-store-without-log-is-deleted.md) | A store that had been set aside was deleted unasked, if its log was lost too |
| [dangling-link-among-one-tasks-outputs-is-published](dangling-link-among-one-tasks-outputs-is-published.md) | A link among one task's outputs was published though it dangled behind another |
| [dangling-link-deep-in-an-output-is-published](dangling-link-deep-in-an-output-is-published.md) | A dangling link deep in an output was published |
| [dangling-link-into-an-output-below-a-machine-folder](dangling-link-into-an-output-below-a-machine-folder.md) | A job published a dangling link if its output lay below a machine's folder |
| [dangling-link-into-machine-folders-is-published](dangling-link-into-machine-folders-is-published.md) | A job published a link to a machine's file that did not exist |
| [dangling-link-through-a-machine-link-is-published](dangling-link-through-a-machine-link-is-published.md) | A job publishes a link that dangles behind a link to a machine's folder |
| [data-beside-a-mount-shows-the-workers-path](data-beside-a-mount-shows-the-workers-path.md) | Beside a mount, links in `data` name the worker's folder (open) |
| [data-copy-gets-the-wrong-group](data-copy-gets-the-wrong-group.md) | A task's `cp -p` published a file to the wrong group |
| [data-keeps-a-group-that-its-user-has-left](data-keeps-a-group-that-its-user-has-left.md) | `data` kept the rights of a group that its user had left |
| [data-shows-an-earlier-jobs-count-of-links](data-shows-an-earlier-jobs-count-of-links.md) | `data` showed an earlier job's count of links |
| [datanode-outage-refuses-a-user-with-snapshots](datanode-outage-refuses-a-user-with-snapshots.md) | An outage of the datanodes refused a user on a roomy cluster |
| [datanode-outage-reruns-task](datanode-outage-reruns-task.md) | An outage of the datanodes throws away a task that reads by a command |
| [dataset-conflicts-with-its-own-commit](dataset-conflicts-with-its-own-commit.md) | A Parquet dataset conflicted with its own commit |
| [dead-datanode-and-failover-stop-shedding](dead-datanode-and-failover-stop-shedding.md) | A dead datanode and a failover stopped all shedding |
| [dead-datanode-keeps-machine-in-old-rack](dead-datanode-keeps-machine-in-old-rack.md) | A dead datanode's old rack was taken for its machine's |
| [dead-workers-enrolment-ends-its-successors-work](dead-workers-enrolment-ends-its-successors-work.md) | A dead worker's late enrolment ended its successor's attempts |
| [declare-lost-beside-a-blank-namenode](declare-lost-beside-a-blank-namenode.md) | `declare-lost` was offered and taken though another namenode had started on an empty folder |
| [decoding-destroys-a-block-with-unnoticed-rot](decoding-destroys-a-block-with-unnoticed-rot.md) | Decoding destroyed a block of which four fragments had rotted unnoticed |
| [deep-tree-is-missed-by-job](deep-tree-is-missed-by-job.md) | A job was called up to date though the depths of a tree that it had listed had changed |
| [deep-tree-keeps-a-restore-from-finishing](deep-tree-keeps-a-restore-from-finishing.md) | A deep tree kept a restore of the metadata from finishing |
| [deep-tree-stops-backups](deep-tree-stops-backups.md) | One user's deep tree stopped all backups |
| [deep-tree-stops-walks](deep-tree-stops-walks.md) | `mv` could nest a tree so deep that no walk reached its bottom |
| [deep-tree-under-a-quota-stalls-all-commits](deep-tree-under-a-quota-stalls-all-commits.md) | A deep tree under a quota stalled all commits |
| [delayed-stat-hides-commands-append](delayed-stat-hides-commands-append.md) | Under `run --mount`, a new `open` and `read` can miss a command's append |
| [deleting-old-metadata-backup-frees-the-new](deleting-old-metadata-backup-frees-the-new.md) | Deleting one backup of the metadata freed another of the same name |
| [dependencies-use-up-a-users-scripts](dependencies-use-up-a-users-scripts.md) | Dependencies used up a user's limit of scripts |
| [dependent-expires-before-resumed-job](dependent-expires-before-resumed-job.md) | A waiting job was discarded while the job before it could still be resumed |
| [dependent-resumed-though-predecessor-reruns](dependent-resumed-though-predecessor-reruns.md) | A job was resumed with another, though a third that it came after had been submitted again |
| [deposed-scheduler-shortens-workers-lease](deposed-scheduler-shortens-workers-lease.md) | A deposed scheduler could make a paused worker lose its attempts |
| [deposed-sequencer-reads-successors-batches](deposed-sequencer-reads-successors-batches.md) | A coordinator that was deposed in the middle of a read stopped with "the queue has no gaps" |
| [descriptor-stays-stale-after-a-change-of-mode](descriptor-stays-stale-after-a-change-of-mode.md) | A writable descriptor stayed stale after a change of mode |
| [descriptor-stays-stale-after-its-mount-was-paused](descriptor-stays-stale-after-its-mount-was-paused.md) | A writable descriptor stayed stale after its mount was paused |
| [diff-fails-on-a-link-that-it-cannot-follow](diff-fails-on-a-link-that-it-cannot-follow.md) | `snapshot diff` failed on a link that loops |
| [diff-misses-count-of-links](diff-misses-count-of-links.md) | `snapshot diff` missed a change in a file's count of links |
| [diff-of-linked-folder-shows-nothing](diff-of-linked-folder-shows-nothing.md) | `snapshot diff` of a link to a folder showed nothing |
| [directive-in-a-string-is-refused](directive-in-a-string-is-refused.md) | `sbatch` refused a script that held another script's `#PACTFS` line |
| [doomed-fragment-shows-a-whole-chunk](doomed-fragment-shows-a-whole-chunk.md) | A fragment that was being deleted gave more of a chunk than a ticket named |
| [doomed-questions-stall-all-commits](doomed-questions-stall-all-commits.md) | Asking which transactions are doomed stalled everybody's commits |
| [dotdot-after-link-loses-replaced-file](dotdot-after-link-loses-replaced-file.md) | Replacing an output destroys a file that the new one reaches by `..` after a link |
| [drain-exits-1-and-drains](drain-exits-1-and-drains.md) | `admin drain` exited 1, and then drained the datanode |
| [drain-passes-open-transactions-last-copies](drain-passes-open-transactions-last-copies.md) | A dead datanode was called drained though it had the last copies of an open transaction's blocks |
| [drain-passes-written-off-datanode](drain-passes-written-off-datanode.md) | `drain` called a dead datanode drained though it had the last copies |
| [drain-stalls-on-a-snapshot](drain-stalls-on-a-snapshot.md) | A drain stalled on a file that only a snapshot held, and did not name it |
| [drained-datanode-stops-shedding](drained-datanode-stops-shedding.md) | A drained datanode that still ran stopped shedding |
| [drained-datanode-takes-machines-rack](drained-datanode-takes-machines-rack.md) | A machine left its rack when the only datanode that named it was drained |
| [drained-datanodes-stop-a-cold-start](drained-datanodes-stop-a-cold-start.md) | Drained datanodes stopped a cold start |
| [drained-machine-still-has-copies](drained-machine-still-has-copies.md) | `drain --host` said "stop it" of a machine that still had copies |
| [draining-datanode-lets-snapshots-fill-the-disks](draining-datanode-lets-snapshots-fill-the-disks.md) | A drained datanode that still ran lifted the bound on a user's snapshots |
| [dropped-file-gives-only-a-warning](dropped-file-gives-only-a-warning.md) | A dropped Python file gave only a warning |
| [dropped-file-in-a-cycle-can-go-unreported](dropped-file-in-a-cycle-can-go-unreported.md) | A dropped file in a reference cycle can go unreported |
| [dropped-layer-publishes-half-a-file](dropped-layer-publishes-half-a-file.md) | A dropped subclass of `io`, or text file on a cache, published half a file |
| [du-of-data-fills-the-worker](du-of-data-fills-the-worker.md) | A task that walks `data` fills its worker's memory (open) |
| [duplicates-put-off-failure-on-full-datanodes](duplicates-put-off-failure-on-full-datanodes.md) | On full datanodes a task with duplicates took 45 minutes to fail, not four |
| [duplicates-use-up-retries](duplicates-use-up-retries.md) | Three seconds of full datanodes failed a sound job |
| [earlier-import-reopens-a-closed-folder](earlier-import-reopens-a-closed-folder.md) | An import that was held up reopened a folder |
| [earlier-imports-are-too-open](earlier-imports-are-too-open.md) | Files that were imported up to 0.7.0 can be too open (open) |
| [editors-file-outdates-a-job](editors-file-outdates-a-job.md) | An editor's temporary file beside a script outdates a job (open) |
| [eight-links-cost-writer-its-name](eight-links-cost-writer-its-name.md) | A writer lost its writes after eight other links of its file had come and gone |
| [emptied-datanode-passes-fsck](emptied-datanode-passes-fsck.md) | A datanode whose folder had been emptied signed receipts, and passed `fsck` |
| [emptied-namenode-fills-up-again](emptied-namenode-fills-up-again.md) | A namenode that gave up its store to make room filled its disk again, for good |
| [emptied-namenode-passes-wait-safe](emptied-namenode-passes-wait-safe.md) | A namenode whose folder was emptied while it ran passed `wait-safe` and `fsck` |
| [emptied-scratch-file-needs-tmpdir-again](emptied-scratch-file-needs-tmpdir-again.md) | A removed, open file cannot be written afresh once the mount's `$TMPDIR` has gone |
| [emptied-scratch-file-stays-unreadable](emptied-scratch-file-stays-unreadable.md) | A removed, open file stays unreadable after it has been written afresh |
| [emptied-scratch-file-with-little-data-stays-unreadable](emptied-scratch-file-with-little-data-stays-unreadable.md) | A removed, open file that is emptied and given a little data stays unreadable |
| [empty-eras-slow-the-sequencer](empty-eras-slow-the-sequencer.md) | A file's empty eras multiplied the work of a commit |
| [empty-restart-makes-new-filesystem](empty-restart-makes-new-filesystem.md) | Namenodes that all started empty made a new filesystem, if the arbiters had restarted too |
| [empty-s3-folder-is-refused](empty-s3-folder-is-refused.md) | An empty folder in S3 was refused as occupied |
| [empty-working-folder-hides-a-full-disk](empty-working-folder-hides-a-full-disk.md) | An attempt with an empty working folder could meet a full disk and commit |
| [ended-scripts-fill-disks-past-quota](ended-scripts-fill-disks-past-quota.md) | Ended scripts filled the disks past a quota |
| [ended-steps-leftovers-hold-no-cores](ended-steps-leftovers-hold-no-cores.md) | What a step leaves in the background runs beside the next exclusive step (open) |
| [engines-miss-their-commits-on-a-max-age-mount](engines-miss-their-commits-on-a-max-age-mount.md) | Snakemake and Spark missed their own commits on a mount with `--max-age` |
| [estale-for-a-path-that-always-exists](estale-for-a-path-that-always-exists.md) | A path that exists in every commit can give `ESTALE` (open) |
| [example-sum-rounds-large-counts](example-sum-rounds-large-counts.md) | The k-mer example rounded counts of 2^31 and more |
| [exclusive-create-refuses-own-file](exclusive-create-refuses-own-file.md) | `O_EXCL` made a file and then said that it existed |
| [exclusive-retry-overlaps-a-nested-steps-tool](exclusive-retry-overlaps-a-nested-steps-tool.md) | An exclusive step's retry overlaps a tool of a step within it |
| [exclusive-retry-overlaps-a-pythons-subprocess](exclusive-retry-overlaps-a-pythons-subprocess.md) | A killed exclusive step's tool wrote over its retry's result |
| [exclusive-retry-overlaps-a-tool-in-its-own-session](exclusive-retry-overlaps-a-tool-in-its-own-session.md) | A killed exclusive step's tool in its own session writes over its retry's result |
| [exclusive-retry-overlaps-its-killed-step](exclusive-retry-overlaps-its-killed-step.md) | An exclusive step began while a killed one still wrote |
| [exclusive-retry-waits-for-a-failed-pythons-helper](exclusive-retry-waits-for-a-failed-pythons-helper.md) | An exclusive step waits for good for a failed Python step's helper |
| [exclusive-script-waits-for-a-dead-worker](exclusive-script-waits-for-a-dead-worker.md) | An exclusive script waited for a dead worker beside an idle one |
| [exclusive-step-waits-for-an-ended-steps-helper](exclusive-step-waits-for-an-ended-steps-helper.md) | An exclusive step waits for an ended step's daemon |
| [exclusive-steps-of-two-clusters-share-cores](exclusive-steps-of-two-clusters-share-cores.md) | Exclusive steps of two clusters on one machine waited for each other |
| [exec-srun-drops-the-batch-signal](exec-srun-drops-the-batch-signal.md) | `exec srun` dropped the script's signal |
| [expired-tickets-starve-retries](expired-tickets-starve-retries.md) | Uploads whose tickets had expired together gave up on healthy datanodes |
| [export-destroys-good-copy-on-failing-disk](export-destroys-good-copy-on-failing-disk.md) | An export to a failing disk destroyed the good copy |
| [export-exits-1-after-making-folders](export-exits-1-after-making-folders.md) | `export` exits 1 after it has made folders |
| [export-fails-on-a-top-that-it-has-closed](export-fails-on-a-top-that-it-has-closed.md) | An export failed on a top that it had closed itself |
| [export-gives-a-groups-rights-to-another](export-gives-a-groups-rights-to-another.md) | An ordinary user's `export` gave one group's rights to another |
| [export-killed-before-a-reboot-blocks-another-users](export-killed-before-a-reboot-blocks-another-users.md) | An export that died with its machine blocks other users' exports (open) |
| [export-shows-a-closed-folders-new-files](export-shows-a-closed-folders-new-files.md) | `export` and `import` showed a closed folder's new files |
| [export-skips-its-tokens-name](export-skips-its-tokens-name.md) | `export` left out a file that had its token's name |
| [export-splits-kept-hard-links](export-splits-kept-hard-links.md) | `export` and `cp --at` split the hard links of what jobs have kept |
| [export-strips-its-folders-acl](export-strips-its-folders-acl.md) | `export` stripped the ACL of the folder that it was given |
| [export-to-a-closed-top-is-not-fenced](export-to-a-closed-top-is-not-fenced.md) | An export that may not write in its top folder was not fenced |
| [exports-from-two-machines-mix-two-moments](exports-from-two-machines-mix-two-moments.md) | Two machines' exports to one shared folder mixed two moments |
| [failed-allocation-is-completed](failed-allocation-is-completed.md) | A failed allocation was `COMPLETED` |
| [failed-cache-block-refuses-all-later-writes](failed-cache-block-refuses-all-later-writes.md) | A cache's failed block leaves all later writes refused |
| [failed-close-commits-afterwards](failed-close-commits-afterwards.md) | The writes of a failed `close` committed afterwards |
| [failed-close-commits-beside-another-appender](failed-close-commits-beside-another-appender.md) | The writes of a failed `close` commit later beside another appender (open) |
| [failed-fsync-is-vouched-for-after-restart](failed-fsync-is-vouched-for-after-restart.md) | A namenode vouched for a record whose fsync had failed |
| [failed-get-empties-linked-file](failed-get-empties-linked-file.md) | A `get` that failed had emptied the file behind a link |
| [failed-get-leaves-read-only-draft](failed-get-leaves-read-only-draft.md) | A `get -r` that failed left its draft behind, if the tree had a read-only folder |
| [failed-import-exits-1-after-replacing-files](failed-import-exits-1-after-replacing-files.md) | An import that had replaced files said that nothing was changed |
| [failed-job-destroys-moved-files](failed-job-destroys-moved-files.md) | A failed job destroyed older files that its tasks had moved into its output |
| [failed-jobs-logs-show-two-commits](failed-jobs-logs-show-two-commits.md) | A failed job's logs showed two commits of one task |
| [failed-jobs-statuses-use-up-reserve](failed-jobs-statuses-use-up-reserve.md) | The final statuses of failed jobs used up the namenodes' reserve |
| [failed-metadata-backup-displaces-a-real-one](failed-metadata-backup-displaces-a-real-one.md) | A backup of the metadata that failed counts among the newest, and frees a real one |
| [failed-prune-drops-the-sound-points](failed-prune-drops-the-sound-points.md) | A `prune` that failed had already dropped the sound points |
| [failed-run-keeps-batch-commits](failed-run-keeps-batch-commits.md) | A failed `run` kept what `batch` had committed under a label |
| [failed-set-coding-exits-1-after-changes](failed-set-coding-exits-1-after-changes.md) | `set-coding -r` exited 1 after it had changed files |
| [failed-step-commits-with-its-script](failed-step-commits-with-its-script.md) | What a visitor had half written committed with an atomic script |
| [failed-steps-are-not-charged](failed-steps-are-not-charged.md) | A short request could hold one of the coordinator's shared threads for seconds |
| [failed-transaction-starves-thread-pools](failed-transaction-starves-thread-pools.md) | A failed fsspec transaction kept pools from starting threads |
| [failed-user-add-changes-the-groups](failed-user-add-changes-the-groups.md) | A failed `user add` changed the groups |
| [failing-user-database-turns-owners-into-numbers](failing-user-database-turns-owners-into-numbers.md) | A failing user database turned owners into numbers |
| [failover-leaves-fates-behind](failover-leaves-fates-behind.md) | A failover could leave the records of removed files behind |
| [failover-lets-drain-pass-open-blocks](failover-lets-drain-pass-open-blocks.md) | After a failover, `drain` and `forget` pass the last copies of an open transaction's blocks |
| [failover-refuses-a-user-on-a-roomy-cluster](failover-refuses-a-user-on-a-roomy-cluster.md) | A restart or a failover had a user refused for their snapshots, on a cluster with room |
| [failovers-prolong-a-dead-mounts-lease](failovers-prolong-a-dead-mounts-lease.md) | Failovers prolonged a dead mount's lease |
| [failovers-stop-a-schedule-after-a-wrong-clock](failovers-stop-a-schedule-after-a-wrong-clock.md) | After a wrong clock, restarts kept a schedule from making any snapshot |
| [fault-runs-samples-cannot-resume](fault-runs-samples-cannot-resume.md) | A job that listed the folder in which it kept its side effects could not be resumed |
| [fifteen-datanodes-cannot-code](fifteen-datanodes-cannot-code.md) | Fifteen datanodes in seven racks left many blocks uncoded |
| [file-made-in-moving-folder-is-replaced](file-made-in-moving-folder-is-replaced.md) | A job with `replace = true` destroyed a file that was made in a folder while its task was moving that above the output |
| [file-missed-beside-the-output-is-forgotten](file-missed-beside-the-output-is-forgotten.md) | A file that a task had missed did not count, if the job then made its folder |
| [file-moved-in-two-steps-is-lost](file-moved-in-two-steps-is-lost.md) | A failed job lost a file that a task had moved by way of its working folder |
| [file-moved-through-link-is-lost](file-moved-through-link-is-lost.md) | A failed job lost a file that a task had renamed through a link and then moved into its outputs |
| [file-opened-from-memory-follows-late](file-opened-from-memory-follows-late.md) | A small file that was opened from memory follows appends late (open) |
| [file-opened-from-memory-loses-its-attributes](file-opened-from-memory-loses-its-attributes.md) | A small open file loses its extended attributes when it is replaced (open) |
| [file-published-beneath-open-writer](file-published-beneath-open-writer.md) | A file was published without the end that its Parquet, ORC or compressing writer still owed |
| [filled-holes-make-false-conflict](filled-holes-make-false-conflict.md) | In a very sparse file, a transaction could lose a conflict to a write far away |
| [final-slash-gives-another-draft](final-slash-gives-another-draft.md) | `/x/` and `/x` had different drafts |
| [finalize-leaves-disks-unmarked](finalize-leaves-disks-unmarked.md) | Finalizing did not mark the folders of a datanode with several disks |
| [finalize-passes-a-disk-that-cannot-be-marked](finalize-passes-a-disk-that-cannot-be-marked.md) | Finalizing passes over a disk that cannot be marked (open) |
| [finalize-passes-a-silent-old-worker](finalize-passes-a-silent-old-worker.md) | `upgrade finalize` passes over an old worker that is silent for a moment (open) |
| [finalizer-that-calls-exit-publishes](finalizer-that-calls-exit-publishes.md) | A finalizer that called a file's `__exit__` published half of it |
| [first-appends-conflict](first-appends-conflict.md) | Two appends to a missing file conflicted |
| [first-default-acl-bars-nobody-from-a-running-jobs-output](first-default-acl-bars-nobody-from-a-running-jobs-output.md) | A first default ACL did not bar a running job's output |
| [flock-command-loses-an-update-after-a-pause](flock-command-loses-an-update-after-a-pause.md) | The command under flock(1) went on after its lock was lost |
| [flock-on-a-folder-is-granted-twice](flock-on-a-folder-is-granted-twice.md) | Two mounts both grant a `flock` on a folder (open) |
| [folder-quota-can-be-passed](folder-quota-can-be-passed.md) | Moving in a large tree took a folder past its quota |
| [folder-swap-gives-enoent](folder-swap-gives-enoent.md) | A path that existed in every commit was not found |
| [folding-a-truncation-fills-the-namenodes](folding-a-truncation-fills-the-namenodes.md) | Folding a truncation filled the namenodes |
| [follower-advised-to-resume](follower-advised-to-resume.md) | A job that had only waited for a failed one gave advice that is refused |
| [follower-of-a-shared-log-gets-estale](follower-of-a-shared-log-gets-estale.md) | A follower of a log gets `ESTALE` when its own mount and another both append |
| [follower-reads-a-log-that-never-was](follower-reads-a-log-that-never-was.md) | A reader got a log that never was |
| [footer-behind-zlib-is-missed](footer-behind-zlib-is-missed.md) | A whole Parquet or ORC file was refused if a layer wrote a short header of its own |
| [footer-through-a-layer-is-missed](footer-through-a-layer-is-missed.md) | A whole Parquet or ORC file was refused if a layer lay between it and its writer |
| [forced-restore-deletes-snapshots](forced-restore-deletes-snapshots.md) | A forced restore deleted snapshots whose datanodes were only down |
| [foreign-store-joins-beside-own-log](foreign-store-joins-beside-own-log.md) | A namenode ran on another filesystem's store, if its own log reached that position |
| [forged-index-fills-a-worker](forged-index-fills-a-worker.md) | A forged index of a saved run filled a worker's memory |
| [forged-publication-defeats-cancel](forged-publication-defeats-cancel.md) | A submitter could pass a job off as published, and so defeat an administrator's cancellation |
| [forged-snapshot-name-swells-an-error](forged-snapshot-name-swells-an-error.md) | A forged record could put megabytes into a job's error |
| [forget-gives-up-last-copies](forget-gives-up-last-copies.md) | `forget` let go of a datanode that had the last copies of many blocks |
| [forget-gives-up-streamed-block](forget-gives-up-streamed-block.md) | `drain` and `forget` gave up the last copy of a block that was being written |
| [forget-passes-drained-unmounted-disk](forget-passes-drained-unmounted-disk.md) | `forget` let go of a datanode whose unmounted disk had a block's last copy, if it had been drained since |
| [forget-passes-unmounted-disk](forget-passes-unmounted-disk.md) | `forget` let go of a datanode whose unmounted disk had a block's last copy |
| [forked-child-reads-old-bytes-under-its-lock](forked-child-reads-old-bytes-under-its-lock.md) | A child read old bytes under its `fcntl` lock |
| [former-secrets-revoke-users](former-secrets-revoke-users.md) | After a rollback or restore, former secrets can revoke users (open) |
| [freed-account-brings-leftovers](freed-account-brings-leftovers.md) | A task account that the operator had freed brought its last owner's things, or had two owners |
| [frozen-vm-answers-old-names](frozen-vm-answers-old-names.md) | A virtual machine that was frozen with its clock answers from old names (open) |
| [fsck-calls-a-whole-file-damaged](fsck-calls-a-whole-file-damaged.md) | `fsck` called a whole file damaged |
| [fsck-calls-sound-blocks-missing](fsck-calls-sound-blocks-missing.md) | `fsck` called new blocks missing if their datanodes returned while it counted |
| [fsck-destroys-the-only-good-chunk](fsck-destroys-the-only-good-chunk.md) | `fsck` turned a readable file into a lost one |
| [fsck-forgets-corrupt-copies](fsck-forgets-corrupt-copies.md) | `fsck`, run again and again, kept corrupt copies from being replaced |
| [fsck-hangs-on-hung-disk](fsck-hangs-on-hung-disk.md) | `fsck` never ended while a datanode's disk hung |
| [fsck-hangs-on-idle-hung-disk](fsck-hangs-on-idle-hung-disk.md) | `fsck` waited for ever for a hung disk while nobody was writing |
| [fsck-misses-ruined-segment-tables](fsck-misses-ruined-segment-tables.md) | Ruined segment tables passed `fsck`, and cost their copies at the next restart |
| [fsck-of-a-deep-tree-kills-each-coordinator](fsck-of-a-deep-tree-kills-each-coordinator.md) | `fsck` of a deep tree killed each coordinator in turn |
| [fsck-skips-open-transactions-copies](fsck-skips-open-transactions-copies.md) | Rot in the copies of an open transaction passed `fsck`, and was signed for |
| [fsck-times-out-on-large-namespace](fsck-times-out-on-large-namespace.md) | `fsck` timed out on a sound cluster with many files |
| [fsck-times-out-on-many-folders](fsck-times-out-on-many-folders.md) | `fsck` could time out on a sound cluster that was nearly all folders |
| [fsspec-cache-acts-on-wrong-cluster](fsspec-cache-acts-on-wrong-cluster.md) | fsspec's cached instance went on using the first cluster |
| [fsspec-cache-heeds-few-signs](fsspec-cache-heeds-few-signs.md) | fsspec's caches still uploaded half a file, or none, in silence |
| [fsspec-cache-uploads-dropped-file](fsspec-cache-uploads-dropped-file.md) | fsspec's caches uploaded a text file that had been dropped half way |
| [fsspec-cache-uploads-half-a-file](fsspec-cache-uploads-half-a-file.md) | fsspec's caches uploaded half a file after a failure |
| [fsspec-cannot-copy-over-another-groups-file](fsspec-cannot-copy-over-another-groups-file.md) | fsspec could not copy over another group's file |
| [fsspec-cat-of-a-tree-always-fails](fsspec-cat-of-a-tree-always-fails.md) | fsspec's `cat` of a tree always failed |
| [fsspec-checksum-is-equal-for-other-bytes](fsspec-checksum-is-equal-for-other-bytes.md) | fsspec's `checksum` is the same for other bytes, and dask takes a new table for the old one |
| [fsspec-closed-compressor-saves-nothing](fsspec-closed-compressor-saves-nothing.md) | Closing a compressed file from `fsspec.open(...).open()` saved nothing |
| [fsspec-commit-publishes-half-a-file](fsspec-commit-publishes-half-a-file.md) | The end of `with spec.transaction` published files without their ends |
| [fsspec-copies-replace-each-other](fsspec-copies-replace-each-other.md) | fsspec's `put`, `get`, `copy`, `mv` and `rm` lost files that were not named |
| [fsspec-copy-lets-in-whom-the-target-kept-out](fsspec-copy-lets-in-whom-the-target-kept-out.md) | fsspec's `copy` let in whom the replaced file kept out |
| [fsspec-copy-undoes-a-chmod](fsspec-copy-undoes-a-chmod.md) | fsspec's `copy` undid a `chmod` |
| [fsspec-ctrl-c-publishes-wrong-text](fsspec-ctrl-c-publishes-wrong-text.md) | Ctrl-C while an fsspec file closed could publish its text twice, or cut short |
| [fsspec-inherited-methods](fsspec-inherited-methods.md) | Methods inherited from fsspec acted on the wrong files, or left some out |
| [fsspec-lists-name-one-target-twice](fsspec-lists-name-one-target-twice.md) | Two lists could send two files to one place |
| [fsspec-move-lands-in-folder-that-is-moved](fsspec-move-lands-in-folder-that-is-moved.md) | A move replaced a file in a folder that another was about to move |
| [fsspec-moves-replace-what-others-move](fsspec-moves-replace-what-others-move.md) | One of a list of moves replaced a file that another was moving |
| [fsspec-outage-gives-short-listing](fsspec-outage-gives-short-listing.md) | During an outage fsspec listed a tree without some of its folders |
| [fsspec-outcome-says-committed-for-unsaved-file](fsspec-outcome-says-committed-for-unsaved-file.md) | The outcome of making a folder passed for that of its file |
| [fsspec-put-with-maxdepth-empties-a-link](fsspec-put-with-maxdepth-empties-a-link.md) | fsspec's `put` with `maxdepth` passed over a link to a folder |
| [fsspec-rm-follows-link](fsspec-rm-follows-link.md) | A pattern given to fsspec's `rm` or `mv` took files beyond a symbolic link |
| [fsspec-url-escapes-on-pyarrows-threads](fsspec-url-escapes-on-pyarrows-threads.md) | A partitioned dataset that was written by URL escaped its transaction |
| [fsspec-url-in-child-process-escapes-transaction](fsspec-url-in-child-process-escapes-transaction.md) | A URL that was handed to a spawned process stood outside `with spec.transaction` |
| [fsspec-url-on-own-thread-escapes-transaction](fsspec-url-on-own-thread-escapes-transaction.md) | A URL that was handed to a thread stood outside `with spec.transaction` |
| [fsspec-writes-escape-transaction](fsspec-writes-escape-transaction.md) | Some writes within an fsspec transaction committed at once |
| [fsync-by-a-reader-commits-no-append](fsync-by-a-reader-commits-no-append.md) | A reader's `fsync` committed no append |
| [ftruncate-succeeds-after-lost-writes](ftruncate-succeeds-after-lost-writes.md) | `ftruncate` succeeded on a descriptor whose writes had been lost |
| [full-disk-deletes-what-was-set-aside](full-disk-deletes-what-was-set-aside.md) | A namenode with a full disk deleted the last copy of commits that it had set aside |
| [full-log-jams-a-wal-database](full-log-jams-a-wal-database.md) | A log that could not commit jammed a WAL database |
| [full-namenode-does-not-rejoin-in-one-seed](full-namenode-does-not-rejoin-in-one-seed.md) | A namenode that was full does not rejoin, in one seed of the simulator (open) |
| [full-namenodes-drop-timeline-lines](full-namenodes-drop-timeline-lines.md) | A job's timeline lost the attempts that ended while the namenodes were full |
| [full-namenodes-make-others-wait-in-vain](full-namenodes-make-others-wait-in-vain.md) | Full namenodes made others wait 20 s to be refused |
| [full-namenodes-refuse-a-removal](full-namenodes-refuse-a-removal.md) | On full namenodes, somebody else's snapshot makes the removal of most files by name fail (open) |
| [full-namenodes-take-no-removal](full-namenodes-take-no-removal.md) | Namenodes whose disks were filled to the last byte could commit no removal |
| [full-scratch-disk-publishes-cut-output](full-scratch-disk-publishes-cut-output.md) | A task that met a full scratch disk published a file that was cut short |
| [full-scratch-fails-anothers-job-over-its-quota](full-scratch-fails-anothers-job-over-its-quota.md) | One task's full scratch disk failed another user's job |
| [gateway-thief](gateway-thief.md) | The thief of a gateway's file can disturb that gateway's users (open) |
| [generator-closed-in-except-loses-file](generator-closed-in-except-loses-file.md) | A generator that was closed in an `except` block still discarded its file in silence |
| [generator-discards-file-in-silence](generator-discards-file-in-silence.md) | A generator that was closed discarded its file, and nobody was told |
| [get-appends-to-open-file](get-appends-to-open-file.md) | `get` to an open descriptor added the file to what that held before |
| [get-names-a-copy-that-is-not-on-disk](get-names-a-copy-that-is-not-on-disk.md) | `get` gave its copy its name before that was on the disk |
| [get-to-descriptor-is-written-over](get-to-descriptor-is-written-over.md) | What `get` wrote to `/dev/stdout` was written over by the next command |
| [given-up-atomic-script-keeps-its-space](given-up-atomic-script-keeps-its-space.md) | A run or a task that had been given up kept its space |
| [given-up-atomic-script-writes-with-its-key](given-up-atomic-script-writes-with-its-key.md) | An atomic script that had been given up went on writing with its submitter's key |
| [given-up-run-imports-over-its-successor](given-up-run-imports-over-its-successor.md) | A run that was given up imported over its successor |
| [given-up-run-keeps-its-locks](given-up-run-keeps-its-locks.md) | A run that had been given up kept its locks |
| [given-up-run-still-submits-and-cancels](given-up-run-still-submits-and-cancels.md) | A run that was given up still submitted and cancelled scripts |
| [given-up-run-submits-once-the-network-heals](given-up-run-submits-once-the-network-heals.md) | A run that had been given up submitted a job when the network healed |
| [glob-bars-resume-with-added-sample](glob-bars-resume-with-added-sample.md) | A missing sample cannot be added before `resume` if finished tasks globbed its folder |
| [glob-picks-wrong-files](glob-picks-wrong-files.md) | `[^U]*` picked exactly the files that it should have left out |
| [glob-with-final-slash-takes-files](glob-with-final-slash-takes-files.md) | A glob with a final slash also matched files |
| [going-back-is-barred](going-back-is-barred.md) | Before `finalize`, 0.7.0 cannot read `cluster.toml` after a gateway or new secrets (open) |
| [going-back-leaves-a-backup-alert-for-good](going-back-leaves-a-backup-alert-for-good.md) | Going back to 0.4.0 left a second record of a backup's target |
| [gpu-task-is-never-retried](gpu-task-is-never-retried.md) | A task with a GPU was never run again after one failed attempt |
| [gpu-task-outgrows-every-gpu-worker](gpu-task-outgrows-every-gpu-worker.md) | A task with a GPU was given more memory than any worker with a GPU had |
| [half-full-namenode-never-rejoins](half-full-namenode-never-rejoins.md) | A namenode whose store took over half of its disk never rejoined |
| [half-privileged-cp-p-fails-for-a-known-owner](half-privileged-cp-p-fails-for-a-known-owner.md) | `cp -p` and `tar x` of a colleague's file failed for root, and for an administrator |
| [handed-on-stack-ends-transaction](handed-on-stack-ends-transaction.md) | A transaction was aborted in silence when a guard let go of its `ExitStack` |
| [hangup-loses-mounts-writes](hangup-loses-mounts-writes.md) | Closing a mount's terminal lost its uncommitted writes |
| [hard-link-reopens-file-in-snapshot](hard-link-reopens-file-in-snapshot.md) | Removing a second link reopened a closed file in a snapshot |
| [held-back-commits-spoil-the-turn](held-back-commits-spoil-the-turn.md) | Commits that a turn held back kept its holder from committing |
| [held-back-removal-does-not-wait](held-back-removal-does-not-wait.md) | A mount did not wait for room when its removal or truncation was held back |
| [held-cap-deadlocks-salloc-and-job-run](held-cap-deadlocks-salloc-and-job-run.md) | A held cap deadlocked with `salloc`, and with a script that ran a job |
| [held-runs-fail-a-script](held-runs-fail-a-script.md) | Maps' output on a worker's disk fails another user's batch script (open) |
| [held-runs-fill-scratch-and-fail-tasks](held-runs-fill-scratch-and-fail-tasks.md) | Maps' output filled the scratch disks, and tasks were blamed |
| [hidden-files-in-a-scripts-home-are-dropped](hidden-files-in-a-scripts-home-are-dropped.md) | Hidden files in a script's home were dropped |
| [host-list-pads-every-number](host-list-pads-every-number.md) | A list of machines padded every number |
| [hung-coordinator-disk-stops-cluster](hung-coordinator-disk-stops-cluster.md) | A coordinator whose disk hung on a read stopped every client, and nobody took over |
| [hung-digest-holds-fsck](hung-digest-holds-fsck.md) | `fsck` never ended if a namenode's disk hung while its digest was made |
| [hung-disk-stalls-next-failover](hung-disk-stalls-next-failover.md) | A failover waited 30 s for a hung disk, beside two healthy namenodes |
| [hung-disk-stops-its-machines-other-disks](hung-disk-stops-its-machines-other-disks.md) | A hung disk stopped its machine's sound ones |
| [hung-flush-holds-commits](hung-flush-holds-commits.md) | A coordinator whose flush hangs stops all commits for 30 s |
| [hung-holder-stalls-a-crowd](hung-holder-stalls-a-crowd.md) | A holder whose disk hangs holds up a whole crowd (open) |
| [hung-mount-on-a-file-stops-users-tasks](hung-mount-on-a-file-stops-users-tasks.md) | A mount that did not answer still hung the walk, unless it was listed as a folder |
| [hung-mount-stops-tidying](hung-mount-stops-tidying.md) | A mount that did not answer kept every account's leftovers from being removed |
| [hung-mount-stops-users-tasks](hung-mount-stops-users-tasks.md) | A mount that did not answer, within an account's folder, stopped that user's tasks |
| [hung-open-keeps-a-new-disk-out](hung-open-keeps-a-new-disk-out.md) | A disk that hung as it was opened kept its replacement from being served |
| [hung-open-keeps-its-own-disk-out](hung-open-keeps-its-own-disk-out.md) | A disk that hangs as it opens can keep its replacement out (open) |
| [idle-mapping-keeps-out-all-writers](idle-mapping-keeps-out-all-writers.md) | An idle, writable mapping keeps all other clients from writing its file |
| [idle-participants-keep-others-out](idle-participants-keep-others-out.md) | The 1,025th process to join a transaction waited for an earlier one to end |
| [idle-store-is-refused](idle-store-is-refused.md) | `msync` could fail with `ESTALE` though nothing was lost |
| [ignored-read-error-is-published](ignored-read-error-is-published.md) | A task that ignored a failed read was published |
| [imap-that-began-before-a-failed-block-is-refused](imap-that-began-before-a-failed-block-is-refused.md) | An `imap` that began before a failed block has its later items refused (open) |
| [import-and-cp-make-a-folder-at-the-site-path](import-and-cp-make-a-folder-at-the-site-path.md) | `import`, `cp` and `mv` make a folder at the site path (open) |
| [import-cannot-update-a-write-protected-folder](import-cannot-update-a-write-protected-folder.md) | An import could not update a write-protected top |
| [import-exits-1-after-committing](import-exits-1-after-committing.md) | `import` exited 1 after it had published its tree |
| [import-exits-1-after-making-folders](import-exits-1-after-making-folders.md) | `import` and `cp --at -r` exited 1 after they had made folders |
| [import-fills-a-projects-quota-with-its-draft](import-fills-a-projects-quota-with-its-draft.md) | An import filled a project's quota with its draft |
| [import-into-a-folder-opens-it-by-owner-sticky-bit-or-default-acl](import-into-a-folder-opens-it-by-owner-sticky-bit-or-default-acl.md) | An `import` into a folder opens it by its owner, sticky bit or default ACL (open) |
| [import-into-a-lab-folder-opens-it](import-into-a-lab-folder-opens-it.md) | `import run42 /lab/` opened the lab's folder |
| [import-into-shared-folder-never-finishes](import-into-shared-folder-never-finishes.md) | An import into another user's folder never finished |
| [import-links-a-file-to-anothers-bytes](import-links-a-file-to-anothers-bytes.md) | An import gave a file the bytes of another |
| [import-takes-attributes-from-a-snapshots-draft](import-takes-attributes-from-a-snapshots-draft.md) | An import took attributes from a draft of `cp --at -r` |
| [import-tears-a-mapped-file](import-tears-a-mapped-file.md) | An import tore a file that was changed through a mapping |
| [import-that-outlasts-a-restore-publishes-half-a-tree](import-that-outlasts-a-restore-publishes-half-a-tree.md) | An import that waited through a restore published half a tree |
| [imports-drafts-fail-other-readers](imports-drafts-fail-other-readers.md) | An import's drafts fail other users' walks of the tree (open) |
| [incremental-tar-misses-a-renamed-file](incremental-tar-misses-a-renamed-file.md) | An incremental `tar` misses a file that was renamed over another |
| [indexes-of-runs-fill-a-worker](indexes-of-runs-fill-a-worker.md) | The indexes of a job's runs could fill a worker's memory |
| [interrupted-change-of-namenodes](interrupted-change-of-namenodes.md) | After a power cut during `node retire` of a dead namenode, writes wait and the command cannot be run again (open) |
| [interrupted-join-of-a-namenode](interrupted-join-of-a-namenode.md) | After a power cut during `node join`, the command could not be run again |
| [interrupted-read-skips-bytes](interrupted-read-skips-bytes.md) | A read that was tried again after Ctrl-C skipped bytes |
| [ipc-file-published-without-footer](ipc-file-published-without-footer.md) | An Arrow IPC file was published without its footer |
| [ipc-lookalike-is-refused](ipc-lookalike-is-refused.md) | A whole file that began as an Arrow IPC file does was refused |
| [job-across-finalize-is-wrongly-stale](job-across-finalize-is-wrongly-stale.md) | A job that ran across `finalize` was stale for its own `chmod` |
| [job-counts-own-output-through-link](job-counts-own-output-through-link.md) | A job took in its own earlier output if a link lay on either path |
| [job-escapes-pactfs-run](job-escapes-pactfs-run.md) | A job started under `run` stayed outside its transaction |
| [job-fails-if-its-old-output-changes-group](job-fails-if-its-old-output-changes-group.md) | A job fails if its old output is given to another group meanwhile |
| [job-is-stale-by-a-later-jobs-chmod-of-a-snapshots-file](job-is-stale-by-a-later-jobs-chmod-of-a-snapshots-file.md) | A job is stale by a later job's `chmod` of a file that it read in a snapshot (open) |
| [job-is-stale-by-its-own-chmod-behind-a-link-or-rename](job-is-stale-by-its-own-chmod-behind-a-link-or-rename.md) | A job was stale by its own `chmod` behind a link or a rename |
| [job-is-stale-by-its-own-chmod-behind-a-replaced-link](job-is-stale-by-its-own-chmod-behind-a-replaced-link.md) | A job is stale by its own `chmod` behind a link that was made afresh (open) |
| [job-is-stale-by-its-own-chmod-of-a-snapshots-file](job-is-stale-by-its-own-chmod-of-a-snapshots-file.md) | A job was stale by its own `chmod` of a file that it had read in a snapshot |
| [job-list-shows-others-outputs](job-list-shows-others-outputs.md) | `job list` showed where other users' jobs write |
| [job-logs-calls-a-map-and-its-duplicate-committed](job-logs-calls-a-map-and-its-duplicate-committed.md) | `job logs` shows both a map and its duplicate as committed |
| [job-logs-calls-revoked-attempts-committed](job-logs-calls-revoked-attempts-committed.md) | `job logs` shows attempts as committed whose work was thrown away |
| [job-logs-lose-committed-attempts](job-logs-lose-committed-attempts.md) | `job logs` lacked attempts that had committed |
| [job-misses-a-folders-time](job-misses-a-folders-time.md) | A job stays up to date when a folder's time changes (open) |
| [job-misses-a-mode-of-a-file-that-it-removed](job-misses-a-mode-of-a-file-that-it-removed.md) | A job stayed up to date after another's `chmod` of a file that it then removed |
| [job-misses-anothers-chmod-of-a-file-it-made](job-misses-anothers-chmod-of-a-file-it-made.md) | A job stayed up to date though a task saw another's mode on a file that the job made |
| [job-misses-links-and-copies-that-are-set-back](job-misses-links-and-copies-that-are-set-back.md) | A job misses links and copies that change only while it runs |
| [job-misses-new-link-count-and-snapshot-rights](job-misses-new-link-count-and-snapshot-rights.md) | A job stayed up to date after a new hard link, or a new mode of what it read in a snapshot |
| [job-misses-rights-behind-a-link-in-a-snapshot](job-misses-rights-behind-a-link-in-a-snapshot.md) | A job stayed up to date after new rights to what a link in a snapshot leads to |
| [job-misses-rights-that-are-set-back-in-a-snapshot](job-misses-rights-that-are-set-back-in-a-snapshot.md) | A job misses rights in a snapshot that change between two reads of one task |
| [job-of-a-million-lines-is-refused](job-of-a-million-lines-is-refused.md) | A job of exactly 1,000,000 lines was refused |
| [job-output-ignores-set-copies](job-output-ignores-set-copies.md) | A job's output ignored its folder's number of copies |
| [job-that-changes-its-data-cannot-resume](job-that-changes-its-data-cannot-resume.md) | A job that changes what its tasks read through `data` cannot be finished by `job resume` |
| [job-that-restores-a-mode-misses-anothers-change](job-that-restores-a-mode-misses-anothers-change.md) | A job that set a mode back stayed up to date though a task saw another's |
| [job-that-tidies-its-hard-links-is-always-stale](job-that-tidies-its-hard-links-is-always-stale.md) | A job that removed a folder of its own hard links was stale after every run |
| [job-that-writes-on-a-mount-is-never-up-to-date](job-that-writes-on-a-mount-is-never-up-to-date.md) | A job that writes outside its output on a mount is never up to date (open) |
| [joined-build-mismatch](joined-build-mismatch.md) | A process of another build could join a transaction, and fail after it had changed something |
| [joined-chain-answers-with-old-reference](joined-chain-answers-with-old-reference.md) | Joining a running chain of jobs answered with an old reference |
| [keep-going-output-is-not-its-real-path](keep-going-output-is-not-its-real-path.md) | With `keep_going`, `$PACTFS_OUT` is not its own real path |
| [kernel-tells-a-blind-appends-size](kernel-tells-a-blind-appends-size.md) | The kernel can tell the size of a file that is appended to blindly |
| [keyed-sum-trusts-crcs](keyed-sum-trusts-crcs.md) | Damage that keeps a chunk's CRC is never found (open) |
| [keyless-caller-holds-a-gateway](keyless-caller-holds-a-gateway.md) | Somebody with no key could hold all of a gateway's connections |
| [killed-backup-jams-its-target-for-good](killed-backup-jams-its-target-for-good.md) | What a killed backup left could fill its target for good |
| [killed-command-makes-job-stale](killed-command-makes-job-stale.md) | A job could never be up to date or resumed, if a task ended while a killed command's change was under way |
| [killed-daemon-leaves-cut-output](killed-daemon-leaves-cut-output.md) | A job published a file that a killed daemon had only half written |
| [killed-export-leaves-half-a-file-for-good](killed-export-leaves-half-a-file-for-good.md) | A killed export left half a file for good |
| [killed-export-stops-other-users-exports](killed-export-stops-other-users-exports.md) | A killed export stopped other users' exports |
| [killed-mounts-leases-bar-its-user-for-an-hour](killed-mounts-leases-bar-its-user-for-an-hour.md) | A killed mount's leases barred its user for an hour |
| [killed-overlapped-backup-displaces-a-real-one](killed-overlapped-backup-displaces-a-real-one.md) | A backup of the metadata that is overtaken and then killed frees a real one |
| [killed-step-under-timeout-writes-on](killed-step-under-timeout-writes-on.md) | A killed step that runs under `timeout` can write on for a moment, over its retry (open) |
| [killed-step-with-a-clean-environment-writes-on](killed-step-with-a-clean-environment-writes-on.md) | A killed step's process with no environment ran on |
| [killed-step-writes-on-over-its-retry](killed-step-writes-on-over-its-retry.md) | A killed step wrote on over its retry |
| [killed-workers-transactions-last-longer](killed-workers-transactions-last-longer.md) | The transactions of a killed worker stayed open for 40 s |
| [large-appends-side-by-side-are-torn](large-appends-side-by-side-are-torn.md) | Large appends side by side were torn |
| [large-block-never-repaired-from-slow-source](large-block-never-repaired-from-slow-source.md) | A block that took over 10 s to fetch was never repaired |
| [large-block-never-stored-on-slow-link](large-block-never-stored-on-slow-link.md) | A block that took over 10 s to send was never stored |
| [large-datanode-lets-snapshots-fill-the-disks](large-datanode-lets-snapshots-fill-the-disks.md) | One large datanode lifted the bound on a user's snapshots |
| [large-import-shows-in-parts](large-import-shows-in-parts.md) | A very large import shows in parts (open) |
| [large-job-fails-after-its-last-map](large-job-fails-after-its-last-map.md) | A very large job failed for good after its last map |
| [large-put-from-pipe-is-not-retried](large-put-from-pipe-is-not-retried.md) | A large `put` from a pipe was not run again after a conflict |
| [large-put-from-pipe-starves](large-put-from-pipe-starves.md) | A large `put` from a pipe starved beside a busy rival |
| [large-read-never-ends-on-slow-link](large-read-never-ends-on-slow-link.md) | One large read over a slow link never ended |
| [large-records-swell-scheduler](large-records-swell-scheduler.md) | Reading a job's large records took nearly all the memory that its test allows |
| [last-blocks-are-deleted-after-a-rollback](last-blocks-are-deleted-after-a-rollback.md) | A rollback of the last half second deleted its blocks with no alarm |
| [last-commits-are-cut-in-silence](last-commits-are-cut-in-silence.md) | A namenode rejoins without its last confirmed commit, and `status` is silent |
| [last-copy-goes-beside-crowded-fragments](last-copy-goes-beside-crowded-fragments.md) | The last copy went while two fragments shared a machine |
| [last-link-of-many-is-not-seen](last-link-of-many-is-not-seen.md) | A file's last link was taken for one of several, if thousands had gone with a tree |
| [last-links-stall-all-commits](last-links-stall-all-commits.md) | One commit that ruled out other links stalled all commits for a minute |
| [last-transaction-number-commits-twice](last-transaction-number-commits-twice.md) | The last transaction number of a session could commit twice, and so free a block of another user's file |
| [late-datanodes-and-new-secrets-revive-a-key](late-datanodes-and-new-secrets-revive-a-key.md) | New secrets and a late datanode let a rollback revive a key |
| [late-failed-backup-counts](late-failed-backup-counts.md) | `admin backup --keep` counted backups that had failed |
| [late-lines-are-lost-at-a-second-takeover](late-lines-are-lost-at-a-second-takeover.md) | A late attempt's record is lost if the scheduler restarts again at once (open) |
| [late-mapping-made-writable-loses-its-stores](late-mapping-made-writable-loses-its-stores.md) | A late mapping that is made writable afterwards loses its stores in silence |
| [late-mount-destroys-copies](late-mount-destroys-copies.md) | A disk that was mounted under a running datanode lost its segments |
| [late-open-takes-an-empty-mount-point](late-open-takes-an-empty-mount-point.md) | A slow disk that was unmounted as it opened left its mount point served |
| [late-submission-revives-cancelled-job](late-submission-revives-cancelled-job.md) | A job that had been cancelled came back and published |
| [late-truncate-wipes-confirmed-append](late-truncate-wipes-confirmed-append.md) | `O_TRUNC` wiped what others appended after the open |
| [late-worker-loses-its-attempts-lines](late-worker-loses-its-attempts-lines.md) | A takeover lost the attempts of a worker that came back after their job had ended |
| [later-append-hides-anothers-removal](later-append-hides-anothers-removal.md) | A job was called up to date though somebody had removed a file between two of its tasks |
| [later-job-hides-kept-files](later-job-hides-kept-files.md) | Running a job again hid where the files that it had removed were kept |
| [later-move-hides-anothers-change](later-move-hides-anothers-change.md) | A job that had read two versions of a file was called up to date, because a task had moved it |
| [later-task-hides-anothers-change](later-task-hides-anothers-change.md) | A job was called up to date though somebody had changed a file between two of its tasks |
| [leaving-a-group-breaks-scripts-lock](leaving-a-group-breaks-scripts-lock.md) | Leaving a group broke a script's lock |
| [leaving-a-group-tears-scripts-output](leaving-a-group-tears-scripts-output.md) | Leaving a group tore a script's output |
| [lent-files-commit-or-close](lent-files-commit-or-close.md) | In the Rust library, a handle that was lent out could commit or end a transaction |
| [lent-slots-stall-a-night](lent-slots-stall-a-night.md) | Jobs have stalled for seconds over a lossy link (open) |
| [levelling-runs-beside-repair-of-fragments](levelling-runs-beside-repair-of-fragments.md) | Unasked rebalancing went on while fragments were being rebuilt |
| [lingering-sockets-pile-up-threads](lingering-sockets-pile-up-threads.md) | A task could leave its worker any number of sleeping threads |
| [link-by-descriptor-gives-enoent](link-by-descriptor-gives-enoent.md) | A link by descriptor fails with `ENOENT` after another mount's move or removal |
| [link-count-counts-removed-tree](link-count-counts-removed-tree.md) | A file's count of links included its names in a tree that had been removed |
| [link-gives-enoent-beside-unlink](link-gives-enoent-beside-unlink.md) | `link` can fail with `ENOENT` while another link of the file is being removed |
| [link-gives-rclone-no-file-with-a-colon](link-gives-rclone-no-file-with-a-colon.md) | A link gave rclone no file with a colon in its name |
| [link-gives-rclone-no-link-that-it-cannot-follow](link-gives-rclone-no-link-that-it-cannot-follow.md) | A link gave rclone no symbolic link into a closed folder |
| [link-gives-rclone-only-a-thousand-files](link-gives-rclone-only-a-thousand-files.md) | rclone fetched part of a link's folder, and exited 0 |
| [link-into-replaced-output-loses-file](link-into-replaced-output-loses-file.md) | Replacing an output destroyed a file that the new one linked to |
| [link-through-link-loses-replaced-file](link-through-link-loses-replaced-file.md) | Replacing an output destroyed a file that the new one reached through two links |
| [link-to-local-scratch-is-published-for-the-result](link-to-local-scratch-is-published-for-the-result.md) | A link to nothing was published in place of a result |
| [link-to-output-makes-job-stale](link-to-output-makes-job-stale.md) | A job was stale at once for its own link to its output |
| [link-to-unpublished-output-dangles](link-to-unpublished-output-dangles.md) | A job published links that led nowhere |
| [link-with-dots-makes-job-stale](link-with-dots-makes-job-stale.md) | A job that read through a link with `..` in its target was never up to date |
| [linked-writer-loses-moved-folder](linked-writer-loses-moved-folder.md) | A writer did not follow its folder if the file had had another link |
| [links-above-the-output-are-lost](links-above-the-output-are-lost.md) | A link or an empty folder that a task left in the folder above `$PACTFS_OUT` was thrown away |
| [links-outlive-new-secrets](links-outlive-new-secrets.md) | Links that new secrets have ended are listed with URLs that work (open) |
| [listing-loses-names-that-tmpdir-lost](listing-loses-names-that-tmpdir-lost.md) | A long listing left out the names that its temporary disk had lost |
| [listing-shows-half-a-transaction](listing-shows-half-a-transaction.md) | A long listing showed a renamed file under neither name, or both |
| [local-copies-crowd-out-scratch-writes](local-copies-crowd-out-scratch-writes.md) | Copies of open files took the room of scratch files |
| [lock-changes-anothers-version](lock-changes-anothers-version.md) | A lock moves a reader that takes none on to a newer version |
| [lock-fails-for-an-unrelated-log](lock-fails-for-an-unrelated-log.md) | A lock waited or failed for its process's appends to another file |
| [lock-file-holder-misses-appends-beside-an-uncommitted-one](lock-file-holder-misses-appends-beside-an-uncommitted-one.md) | A lock file's holder missed others' appends beside an uncommitted one of its own |
| [lock-file-holder-reads-old-ledger](lock-file-holder-reads-old-ledger.md) | A lock file does not bring other open files up to date (open) |
| [lock-file-is-released-before-its-writes-commit](lock-file-is-released-before-its-writes-commit.md) | A lock file was released before the writes that it guarded had committed |
| [lock-on-one-byte-lets-the-rest-be-reloaded](lock-on-one-byte-lets-the-rest-be-reloaded.md) | A lock on one byte lets the rest of its file be reloaded (open) |
| [lockf-beside-a-flock-undoes-a-commands-write](lockf-beside-a-flock-undoes-a-commands-write.md) | An `fcntl` lock reloaded a file beneath an exclusive `flock` |
| [locks-fail-beside-other-programs](locks-fail-beside-other-programs.md) | A lock can fail beside a program that takes none |
| [logs-reader-misses-its-own-mounts-rewrite](logs-reader-misses-its-own-mounts-rewrite.md) | A log's reader missed its own mount's rewrite |
| [lone-corrupt-copy-is-read-without-end](lone-corrupt-copy-is-read-without-end.md) | A block's last copy, if corrupt, was read again without end |
| [lone-datanode-sheds-scheduled-snapshots](lone-datanode-sheds-scheduled-snapshots.md) | A nearly empty cluster shed its scheduled snapshots |
| [long-job-is-stale-by-its-own-chmod](long-job-is-stale-by-its-own-chmod.md) | A job that runs for over 10 s is stale by its own `chmod` (open) |
| [long-lines-fill-worker](long-lines-fill-worker.md) | A merge held a whole long line of every run at once |
| [long-logs-wait-for-each-other](long-logs-wait-for-each-other.md) | Two tasks with very many requests each waited for the other's memory |
| [long-read-fails-on-slow-link](long-read-fails-on-slow-link.md) | A long read over a slow link failed while bytes were arriving |
| [long-snapshot-name-cuts-off-worker](long-snapshot-name-cuts-off-worker.md) | A task could break its worker's connection with a huge name of a snapshot |
| [look-at-a-mapping-gets-sigbus](look-at-a-mapping-gets-sigbus.md) | A look at a mapping waited for another's lock, or got SIGBUS |
| [look-at-live-stream-breaks-tuples](look-at-live-stream-breaks-tuples.md) | A `close` during a collection could still make any thread's `tuple(...)` fail |
| [lookup-answered-from-earlier-call](lookup-answered-from-earlier-call.md) | A name in a moved folder was looked up as an earlier call had seen it |
| [losing-conditional-put-gets-503-after-a-restart](losing-conditional-put-gets-503-after-a-restart.md) | A conditional PUT that lost its race got 503 |
| [lost-answer-turns-exists-into-a-conflict](lost-answer-turns-exists-into-a-conflict.md) | A lost answer turns `Exists` into `Conflict` (open) |
| [lost-block-raises-no-alert](lost-block-raises-no-alert.md) | A block whose copies were all corrupt showed in no status or metric |
| [lost-lock-goes-unnoticed](lost-lock-goes-unnoticed.md) | A program whose lock was lost read two versions, or unlocked as if its writes had committed |
| [lost-locks-holder-still-writes-in-place](lost-locks-holder-still-writes-in-place.md) | The holder of a lost lock wrote an open file in place |
| [lost-name-slows-growth](lost-name-slows-growth.md) | An open file whose name another mount had removed was followed only once a second |
| [lost-or-crowded-lease-stops-jobs-for-good](lost-or-crowded-lease-stops-jobs-for-good.md) | An administrator's slip could stop all jobs for good |
| [lost-page-write-reads-as-zeros](lost-page-write-reads-as-zeros.md) | A page whose write the disk had lost passed its checksum, and files read as zeros |
| [lost-workers-script-keeps-zeros](lost-workers-script-keeps-zeros.md) | A lost worker's script keeps the zeros of a lost write (open) |
| [lost-write-to-a-nameless-file-is-missed](lost-write-to-a-nameless-file-is-missed.md) | An attempt committed though its disk had lost a write to a file with no name |
| [lost-writes-fail-readers](lost-writes-fail-readers.md) | After an outage had cost a writer its writes, the file's readers on that mount failed at once |
| [ls-denies-dangling-link](ls-denies-dangling-link.md) | `ls` said that a link which leads nowhere does not exist |
| [ls-hides-set-id-bits](ls-hides-set-id-bits.md) | `ls -l` and `stat` showed mode 2750 as `drwxr-x---` |
| [ls-shows-early-time-as-1970](ls-shows-early-time-as-1970.md) | `ls -l` and `stat` showed any time before 1970 as its first second |
| [machine-that-names-two-racks](machine-that-names-two-racks.md) | A machine whose datanodes named two racks could be counted in the wrong one |
| [made-folder-hides-missed-name](made-folder-hides-missed-name.md) | A job stayed up to date when a name appeared that a task on a mount had missed, if the job had made its folder |
| [maintenance-lets-commits-land-on-one-machine](maintenance-lets-commits-land-on-one-machine.md) | Commits were confirmed on one machine while another was in maintenance |
| [maintenance-strands-open-transactions](maintenance-strands-open-transactions.md) | `maintenance start` let every holder of an open transaction's block be switched off |
| [make-keeps-a-target-that-was-closed-late](make-keeps-a-target-that-was-closed-late.md) | `make` keeps a target that was closed after its source was edited (open) |
| [make-misses-a-write-that-commits-later](make-misses-a-write-that-commits-later.md) | `make` and `tar -g` missed a write that committed after they had run |
| [many-cats-in-a-script-hang](many-cats-in-a-script-hang.md) | A batch script with over 128 file commands in one pipeline hung for good |
| [many-cats-in-one-pipeline-hang](many-cats-in-one-pipeline-hang.md) | Many `cat`s in one pipeline hung a transaction for ever |
| [many-links-to-a-machines-files-fail-the-job](many-links-to-a-machines-files-fail-the-job.md) | Many links to a machine's files failed a job |
| [many-links-within-an-output-fail-a-machine-link](many-links-within-an-output-fail-a-machine-link.md) | Many absolute links within an output fail a sound link to the machine |
| [many-reads-bar-resume](many-reads-bar-resume.md) | A job could be neither resumed nor joined if one task had looked at 2,000 paths |
| [mapped-page-races-with-pwrite](mapped-page-races-with-pwrite.md) | A busy mapping undid `pwrite`s to its page |
| [mapped-stores-are-lost-in-silence-beside-another-mount](mapped-stores-are-lost-in-silence-beside-another-mount.md) | Half of a file that two mounts had mapped was lost in silence |
| [mapper-takes-key-for-pattern](mapper-takes-key-for-pattern.md) | fsspec's mapper took a missing key for a pattern |
| [mapping-after-a-read-loses-its-stores](mapping-after-a-read-loses-its-stores.md) | A late mapping of pages that were read loses its stores in silence |
| [mapping-does-not-follow-moved-folder](mapping-does-not-follow-moved-folder.md) | A mapping got no lease just after its folder had moved |
| [mapping-made-during-a-search-loses-its-lease](mapping-made-during-a-search-loses-its-lease.md) | A mapping that was made during a slow search lost its lease |
| [mapping-made-writable-later-loses-its-stores](mapping-made-writable-later-loses-its-stores.md) | A mapping that `mprotect` made writable lost its stores |
| [mapping-of-a-grown-file-gets-sigbus](mapping-of-a-grown-file-gets-sigbus.md) | A mapping of a grown file got `SIGBUS` |
| [mapping-of-a-grown-file-loses-a-store](mapping-of-a-grown-file-loses-a-store.md) | A store to a grown file was lost |
| [mapping-stays-stale](mapping-stays-stale.md) | Mappings and `sendfile` went on giving old bytes |
| [mapping-undoes-confirmed-write](mapping-undoes-confirmed-write.md) | A store through a mapping undid confirmed bytes elsewhere in its page |
| [marks-break-threads-and-processes](marks-break-threads-and-processes.md) | Marking a block's threads and processes broke some, and missed one kind |
| [max-age-hides-sqlites-hot-journal](max-age-hides-sqlites-hot-journal.md) | With `--max-age`, SQLite missed a hot journal |
| [max-age-writes-through-an-old-link](max-age-writes-through-an-old-link.md) | With `--max-age`, changes went through a link that had been replaced |
| [mended-file-stays-unreadable](mended-file-stays-unreadable.md) | A file that had lost writes stayed barred after it was rewritten |
| [mended-skipped-sample-leaves-job-up-to-date](mended-skipped-sample-leaves-job-up-to-date.md) | A job with skipped maps stayed up to date when their files were mended |
| [merged-parent-makes-job-stale](merged-parent-makes-job-stale.md) | An undisturbed job was stale, if one task's missing parents were merged with a folder that another moved there |
| [metadata-backup-among-the-newest-loses-its-blocks](metadata-backup-among-the-newest-loses-its-blocks.md) | `admin backup --keep 3` freed the second newest backup |
| [metadata-backup-into-its-own-cluster](metadata-backup-into-its-own-cluster.md) | `admin backup` wrote into the cluster that it was to save |
| [million-pieces-cannot-be-copied](million-pieces-cannot-be-copied.md) | A file of over a million scattered pieces could not be copied |
| [missing-slash-loses-results](missing-slash-loses-results.md) | What a task wrote to `$PACTFS_OUT` with no slash was thrown away |
| [mixed-workers-show-commands](mixed-workers-show-commands.md) | A worker that may not mount showed its tasks the commands of one that may |
| [mount-at-tells-of-closed-folders](mount-at-tells-of-closed-folders.md) | `mount_at` told a job which names exist in a worker's closed folders |
| [mount-cannot-truncate-on-full-namenodes](mount-cannot-truncate-on-full-namenodes.md) | A mount could not truncate a file while the namenodes were in their reserve |
| [mount-refuses-late-or-with-wrong-number](mount-refuses-late-or-with-wrong-number.md) | `touch` was refused with `EPERM`, and a closed folder could be opened |
| [mounted-copy-gets-the-wrong-group](mounted-copy-gets-the-wrong-group.md) | `cp -p` on a mount opened a file to the wrong group |
| [mounts-setfacl-does-not-keep-a-large-group-out](mounts-setfacl-does-not-keep-a-large-group-out.md) | A mount's `setfacl` stored a large group as a number |
| [move-to-working-folder-loses-file](move-to-working-folder-loses-file.md) | A failed job lost a file that `mv` had taken from the mount into its `outputs` |
| [moved-folder-brings-files-under-replaced-output](moved-folder-brings-files-under-replaced-output.md) | A job with `replace = true` destroyed what its task had moved into place with a folder further up |
| [moved-folder-hides-anothers-replacement](moved-folder-hides-anothers-replacement.md) | A job that had read a file and its replacement was called up to date, if its tasks moved the folder before and after |
| [moved-link-is-forgotten](moved-link-is-forgotten.md) | A writer lost a link that it had made, if that link's folder had moved |
| [moved-working-folder-is-stale](moved-working-folder-is-stale.md) | A path that started in a folder which another mount had moved gave `ESTALE` |
| [nameless-file-grows-mount-memory](nameless-file-grows-mount-memory.md) | A mount's memory grew with every read of a file that had lost its name |
| [namenode-aborts-on-a-read-error](namenode-aborts-on-a-read-error.md) | A namenode aborted when its disk failed a read |
| [namenodes-shed-and-stay-full](namenodes-shed-and-stay-full.md) | Namenodes shed a snapshot and stayed full |
| [namenodes-told-of-no-datanodes-ask-none](namenodes-told-of-no-datanodes-ask-none.md) | Blank namenodes made a new filesystem at once, if the cluster had been set up with no datanodes |
| [names-send-escapes-to-terminals](names-send-escapes-to-terminals.md) | `ls` and `snapshot list` sent other users' escapes to the terminal |
| [namesake-takes-over-an-account](namesake-takes-over-an-account.md) | A user was handed her namesake's account although she had her own |
| [namesakes-share-an-account](namesakes-share-an-account.md) | Namesakes in two clusters got one task account |
| [narrow-scripts-starve-a-wide-one-at-a-cap](narrow-scripts-starve-a-wide-one-at-a-cap.md) | At a queue's cap, narrow scripts starved a wide one |
| [nearly-full-datanode-stops-all-writes](nearly-full-datanode-stops-all-writes.md) | One nearly full datanode stopped all large writes |
| [nested-block-ends-a-wrappers-transaction](nested-block-ends-a-wrappers-transaction.md) | A nested block ends the transaction of `filecache` or `DirFileSystem` |
| [nested-sbatch-drops-a-chosen-export-env](nested-sbatch-drops-a-chosen-export-env.md) | `sbatch` within a job dropped a `SLURM_EXPORT_ENV` that its user had set |
| [nested-sbatch-of-an-old-script-gets-the-outer-export](nested-sbatch-of-an-old-script-gets-the-outer-export.md) | Within a script of 0.6.0's, `sbatch` passed on the outer job's `--export` |
| [new-coordinator-lends-the-reserve](new-coordinator-lends-the-reserve.md) | A new coordinator let writes use the reserve |
| [new-file-cannot-be-read](new-file-cannot-be-read.md) | A new file could not be read if another mount removed it at once |
| [new-files-short-blocks-are-never-coded](new-files-short-blocks-are-never-coded.md) | A new file's short blocks were never coded |
| [new-job-after-joined-submit-uses-old-reference](new-job-after-joined-submit-uses-old-reference.md) | A new job after a joined `submit` used an old reference |
| [new-mapping-loses-its-lease-to-an-old-search](new-mapping-loses-its-lease-to-an-old-search.md) | A new mapping lost its lease to a search that had begun before its file was opened |
| [new-mode-leaves-job-up-to-date](new-mode-leaves-job-up-to-date.md) | A job stayed up to date when a file that it had archived got another mode |
| [new-parent-of-output-hides-new-files](new-parent-of-output-hides-new-files.md) | A job was up to date though a fresh run would read new files in a folder that it had made |
| [new-scratch-disk-hands-on-accounts](new-scratch-disk-hands-on-accounts.md) | A new scratch disk handed one user's account to the next |
| [new-secrets-fail-scripts-and-open-files](new-secrets-fail-scripts-and-open-files.md) | New secrets failed scripts, and files that were open |
| [new-site-path-leaves-jobs-up-to-date](new-site-path-leaves-jobs-up-to-date.md) | A job stayed up to date though a new site path had cut the links that it read through |
| [node-add-gives-one-name-twice](node-add-gives-one-name-twice.md) | Several `node add` at once gave out one name |
| [node-rewrite-erases-a-misplaced-setting](node-rewrite-erases-a-misplaced-setting.md) | `node rewrite` erased a misplaced setting, and passed one copy |
| [o-sync-write-lost](o-sync-write-lost.md) | `O_SYNC` committed nothing |
| [offline-revocation-leaves-scripts-running](offline-revocation-leaves-scripts-running.md) | Revoking a user with `--dir` left her scripts running |
| [old-client-stops-pruning-metadata-backups](old-client-stops-pruning-metadata-backups.md) | An older command stops pruning backups of the metadata |
| [old-datanode-folder-is-touched](old-datanode-folder-is-touched.md) | An old data folder was accepted, or was changed before it was refused |
| [old-import-hides-lost-store](old-import-hides-lost-store.md) | A namenode that had once given up its store threw its log away when it lost the next |
| [old-incomplete-record-stays-up-to-date](old-incomplete-record-stays-up-to-date.md) | A record of reads from before format 7 is taken for complete |
| [old-job-is-stale-beside-a-newer-output](old-job-is-stale-beside-a-newer-output.md) | A job from before format 5 is stale once another has published beside it (open) |
| [old-job-that-ships-an-empty-folder-is-refused](old-job-that-ships-an-empty-folder-is-refused.md) | An unchanged job of 0.6.0's that ships an empty folder was "a different job" |
| [old-mounts-disjoint-writes-conflict](old-mounts-disjoint-writes-conflict.md) | Transactions' mounts of 0.4.0 conflict over different parts of one file, once the coordinator is upgraded |
| [old-namenode-after-a-restore](old-namenode-after-a-restore.md) | After a restore, one namenode on its old disk stops a cold start |
| [old-news-of-a-full-disk-fails-a-stream](old-news-of-a-full-disk-fails-a-stream.md) | A write failed for want of room that had just been found again |
| [old-program-cannot-restore-a-new-point](old-program-cannot-restore-a-new-point.md) | Release 0.4.0 cannot restore everything from a point that has jobs' kept files |
| [old-snakemake-job-overwrites-new](old-snakemake-job-overwrites-new.md) | A job that a killed Snakemake left can overwrite a newer output (open) |
| [old-snakemake-job-runs-on-under-another-name](old-snakemake-job-runs-on-under-another-name.md) | A job that a killed Snakemake left ran on after its rule was renamed |
| [old-tombstones-fill-the-namenodes](old-tombstones-fill-the-namenodes.md) | Deleting a snapshot of long links that 0.6.0 removed can fill small namenodes (open) |
| [older-backups-overtake-newer-namenode](older-backups-overtake-newer-namenode.md) | A namenode's newer commits were replaced, if the others were restored from backups and had run far past it |
| [older-exception-saves-half-a-text-file](older-exception-saves-half-a-text-file.md) | An older exception saved half a file beneath another's text layer |
| [older-job-stays-up-to-date-with-a-new-empty-folder](older-job-stays-up-to-date-with-a-new-empty-folder.md) | An older job stays up to date when a shipped folder gains an empty one |
| [older-rows-delete-newer-blocks](older-rows-delete-newer-blocks.md) | Namenodes that serve older rows had the newer blocks deleted |
| [older-spark-drops-the-table](older-spark-drops-the-table.md) | Spark 4.0 dropped the table that it was to overwrite |
| [one-bad-read-stops-repair-for-good](one-bad-read-stops-repair-for-good.md) | One failed read of a block's last copy stopped its repair for good |
| [one-byte-locks-unlock-hides-a-failed-commit](one-byte-locks-unlock-hides-a-failed-commit.md) | The unlock of one byte hid a failed commit |
| [one-commit-stalls-all-commits](one-commit-stalls-all-commits.md) | One commit could keep the sequencer for half a minute |
| [one-damaged-manifest-hides-all-points](one-damaged-manifest-hides-all-points.md) | One damaged manifest kept `backup list` from showing any point |
| [one-datanode-revokes-a-user-in-a-restore](one-datanode-revokes-a-user-in-a-restore.md) | During a restore of the metadata, one datanode can revoke any user |
| [one-dead-datanode-stops-all-shedding](one-dead-datanode-stops-all-shedding.md) | One dead datanode kept a full cluster from shedding snapshots |
| [one-failed-read-ends-removed-file](one-failed-read-ends-removed-file.md) | One read that timed out ended a mount's replaced or removed open file for good |
| [one-foreign-disk-replaces-filesystem](one-foreign-disk-replaces-filesystem.md) | One namenode on a folder of an earlier filesystem replaced the real one on all three |
| [one-late-timer-ends-a-short-reads-hedging](one-late-timer-ends-a-short-reads-hedging.md) | A short read stopped watching a paused datanode after one late timer |
| [one-letter-bucket-cannot-be-copied-from](one-letter-bucket-cannot-be-copied-from.md) | Nothing can be copied from a bucket whose name has one letter (open) |
| [one-link-stops-every-backup](one-link-stops-every-backup.md) | One symbolic link could make every `get -r` of its tree fail |
| [one-machine-in-two-racks](one-machine-in-two-racks.md) | Two datanodes of one machine passed for far apart if they named different racks |
| [one-open-makes-two-files](one-open-makes-two-files.md) | One `open` with `O_EXCL` made two files |
| [one-reset-discards-an-afresh-draft](one-reset-discards-an-afresh-draft.md) | One reset made `create --afresh` discard a sound draft |
| [one-reset-ends-a-slow-restore](one-reset-ends-a-slow-restore.md) | One reset of a slow download ended a restore |
| [one-slow-link-holds-up-clients](one-slow-link-holds-up-clients.md) | One datanode behind a slow link held up every reader and writer |
| [one-user-fills-a-nodes-memory](one-user-fills-a-nodes-memory.md) | One user could make any node as large as he liked |
| [one-user-fills-the-namenodes-for-all](one-user-fills-the-namenodes-for-all.md) | One user who filled the namenodes stopped everybody's writes |
| [one-user-idles-anothers-workers](one-user-idles-anothers-workers.md) | One user's slow tasks keep another's from an idle worker (open) |
| [one-user-takes-everybodys-snapshots](one-user-takes-everybodys-snapshots.md) | One user took everybody's snapshots |
| [one-users-busy-name-fails-anothers-appends](one-users-busy-name-fails-anothers-appends.md) | One user's busy name failed another's appends |
| [only-close-tells-of-a-quota](only-close-tells-of-a-quota.md) | Only `close` tells of a quota that others have just used up (open) |
| [open-file-loses-its-name](open-file-loses-its-name.md) | An open file went stale though nobody had touched its name |
| [open-file-mixes-two-versions](open-file-mixes-two-versions.md) | An open file mixes two versions (open) |
| [open-file-stays-stale](open-file-stays-stale.md) | An open file could keep its old bytes for good |
| [open-folders-empty-anothers-listing](open-folders-empty-anothers-listing.md) | One task's open folders made another's glob of `data` come out empty |
| [opener-beside-appenders-jams-a-file](opener-beside-appenders-jams-a-file.md) | An `open` for writing beside two appenders jammed a file for `--timeout` |
| [opener-swaps-one-threads-appends](opener-swaps-one-threads-appends.md) | An opener swaps one thread's appends |
| [opening-for-writing-bars-resume](opening-for-writing-bars-resume.md) | A job could not be resumed if a task had only opened for writing a file that another read through `data` |
| [outcome-stays-open-through-failovers](outcome-stays-open-through-failovers.md) | A dead client's transaction stayed open for as long as failovers went on |
| [outputs-files-keep-an-older-default-acl](outputs-files-keep-an-older-default-acl.md) | The files of a job's output keep an older default ACL |
| [outputs-glob-skips-non-utf8-folder](outputs-glob-skips-non-utf8-folder.md) | A glob in `outputs` passed over a folder whose name was not UTF-8 |
| [overlapping-backup-clears-an-unanswered-ones-mark](overlapping-backup-clears-an-unanswered-ones-mark.md) | A backup of the metadata removes the mark of an overlapping one that failed, which then frees a real one |
| [overlapping-exports-publish-a-cut-file](overlapping-exports-publish-a-cut-file.md) | An export published the half-written draft of another |
| [own-appender-gives-an-opener-a-stale-descriptor](own-appender-gives-an-opener-a-stale-descriptor.md) | A program that opens a file and writes at once gets `ESTALE`, if its own mount and another append |
| [own-chmod-hides-a-refusal-in-a-snapshot](own-chmod-hides-a-refusal-in-a-snapshot.md) | A job's own `chmod` hides a refusal that it met in a snapshot |
| [own-chmod-hides-new-rights-behind-a-link-in-a-snapshot](own-chmod-hides-new-rights-behind-a-link-in-a-snapshot.md) | A job's own `chmod` hid another's of what it read in a snapshot |
| [own-link-makes-job-stale](own-link-makes-job-stale.md) | A job was called stale for a link that it had made, copied or moved something through |
| [own-mounts-write-leaves-version-unchanged](own-mounts-write-leaves-version-unchanged.md) | A write through a transaction's mount left the file's version unchanged until the commit |
| [own-move-fails-readlink](own-move-fails-readlink.md) | With `--max-age`, `readlink` failed while its own mount moved a folder above the link |
| [own-move-onto-listed-name-makes-job-stale](own-move-onto-listed-name-makes-job-stale.md) | A job was called stale for moving an older folder to a name that it had listed |
| [own-overwrite-then-append-fails-readers](own-overwrite-then-append-fails-readers.md) | An append after its own mount's overwrite fails readers that have followed another client's append |
| [own-write-leaves-version-unchanged](own-write-leaves-version-unchanged.md) | A transaction's own write left the file's version unchanged |
| [own-write-through-link-makes-job-stale](own-write-through-link-makes-job-stale.md) | A job was called stale for its own write, if it made that through a link |
| [pandas-2-writes-parquet-to-local-disk](pandas-2-writes-parquet-to-local-disk.md) | With pandas 2, `to_parquet` wrote to the local disk instead of the open file |
| [parent-in-moved-folder-makes-job-stale](parent-in-moved-folder-makes-job-stale.md) | A job is called stale if a parent that it makes is merged with a folder that it has only listed |
| [partly-cut-off-coordinator-stays](partly-cut-off-coordinator-stays.md) | A coordinator that many machines could not reach stayed in office |
| [passing-name-in-listed-folder-is-missed](passing-name-in-listed-folder-is-missed.md) | A job was called up to date though a name that it had listed was gone |
| [path-descriptor-sees-old-folder](path-descriptor-sees-old-folder.md) | After `O_PATH`, a thread can see a twice-moved folder as it was |
| [paused-command-outstays-timeout](paused-command-outstays-timeout.md) | A command that was held up now and then outstayed a short timeout by minutes |
| [paused-datanode-stops-folding-and-writes](paused-datanode-stops-folding-and-writes.md) | A paused datanode stopped all folding, and then writes |
| [paused-mount-delays-others](paused-mount-delays-others.md) | A user who pauses a mount delays others' changes (open) |
| [paused-mount-loses-open-files-bytes](paused-mount-loses-open-files-bytes.md) | A paused mount loses the bytes of open files that have gone (open) |
| [paused-mount-that-reads-a-log-holds-up-all-its-appenders](paused-mount-that-reads-a-log-holds-up-all-its-appenders.md) | A paused mount that reads a log holds up all its appenders (open) |
| [paused-worker-loses-its-attempts](paused-worker-loses-its-attempts.md) | A worker that was silent for 26 s lost all its attempts |
| [pieces-of-saved-runs-fill-a-worker](pieces-of-saved-runs-fill-a-worker.md) | A reduce kept 32 KiB for each tiny piece that it had read of a saved run |
| [pinned-trees-use-up-the-room-for-removals](pinned-trees-use-up-the-room-for-removals.md) | On full namenodes, taking one tree apart left no room to remove the next |
| [pool-forked-in-block-never-writes](pool-forked-in-block-never-writes.md) | A pool that forked its workers inside a block could never use pactfs again |
| [pool-tasks-outlive-failed-transaction](pool-tasks-outlive-failed-transaction.md) | A pool's remaining tasks committed after their transaction had failed |
| [presence-lock-fails-record-locks](presence-lock-fails-record-locks.md) | A lock that marked a file as in use failed its record locks |
| [printed-worker-command-gives-away-its-key](printed-worker-command-gives-away-its-key.md) | The worker's command that `pactfs init` printed let any task read a superuser's key |
| [probe-ends-slow-transfer](probe-ends-slow-transfer.md) | A probe that timed out could end the slow transfer that it waited behind |
| [prune-cannot-make-room-in-full-target](prune-cannot-make-room-in-full-target.md) | `prune` could not make room in a full target |
| [prune-deletes-every-point-after-read-errors](prune-deletes-every-point-after-read-errors.md) | Two seconds of read errors made `prune` delete every point |
| [prune-through-a-repointed-link-deletes-every-point](prune-through-a-repointed-link-deletes-every-point.md) | `prune` deletes every point if the target's link is pointed elsewhere meanwhile |
| [put-fails-on-a-very-slow-link](put-fails-on-a-very-slow-link.md) | A large block could not be stored over a link of less than about 140 KB/s |
| [put-fails-on-slow-link](put-fails-on-slow-link.md) | `put` always failed on a link of 50 Mbit/s or less |
| [put-replaces-under-reader](put-replaces-under-reader.md) | `pactfs put` over a file gives its readers on a mount a mixture |
| [put-takes-unreadable-stdin-for-empty](put-takes-unreadable-stdin-for-empty.md) | `put -` took a stdin that cannot be read for an empty one |
| [put-to-the-mounts-path-stores-it-in-the-open](put-to-the-mounts-path-stores-it-in-the-open.md) | `put` to `/pactfs/private/x` stored the file in the open |
| [put-tree-fails-under-run](put-tree-fails-under-run.md) | `put -r` of 45,000 files always failed under `run` |
| [put-tree-follows-swapped-link](put-tree-follows-swapped-link.md) | `put -r` followed a link that was swapped into the tree, and published a private file |
| [put-with-no-length-empties](put-with-no-length-empties.md) | A PUT with no length emptied its object |
| [pyarrow-publishes-half-a-file](pyarrow-publishes-half-a-file.md) | A `close` that was only cleaning up replaced a good file with half of one |
| [pyarrow-writer-open-at-commit](pyarrow-writer-open-at-commit.md) | A commit published a file whose pyarrow writer was never closed |
| [python-append-plus-loses-lines](python-append-plus-loses-lines.md) | Appenders with `a+` overwrote each other's lines |
| [python-append-repeats-byte-order-mark](python-append-repeats-byte-order-mark.md) | Appending text put a byte order mark in the middle of a file, or none at its start |
| [python-appender-tells-position-zero](python-appender-tells-position-zero.md) | In a transaction an appender's `tell` counted from 0 |
| [python-close-returns-unsaved](python-close-returns-unsaved.md) | A `close` that had failed succeeded when it was tried again |
| [python-connect-acts-on-wrong-cluster](python-connect-acts-on-wrong-cluster.md) | Under `pactfs run`, Python ignored the cluster file that it was given |
| [python-file-splices-put](python-file-splices-put.md) | In a transaction, a Python file goes on in what `put` has written over it |
| [python-lost-file-hidden-from-run](python-lost-file-hidden-from-run.md) | `pactfs run` and tasks committed without a file that a Python process had lost |
| [python-missing-snapshot-looks-empty](python-missing-snapshot-looks-empty.md) | A snapshot that did not exist looked like an empty filesystem |
| [python-open-conflicts-on-the-size](python-open-conflicts-on-the-size.md) | Opening a file in a Python transaction conflicted with any change of its size |
| [python-panics-on-any-file-that-has-an-acl](python-panics-on-any-file-that-has-an-acl.md) | Python panicked at any file that has an ACL |
| [python-publishes-half-a-file](python-publishes-half-a-file.md) | A Python program's clean-up published half a file |
| [python-reader-never-recovers](python-reader-never-recovers.md) | After one read had timed out, a Python reader raised the same error for ever |
| [python-rename-splits-open-file](python-rename-splits-open-file.md) | A file that was renamed while open was split in two |
| [python-run-commits-without-a-file](python-run-commits-without-a-file.md) | Under `pactfs run`, a script lost a file and the rest committed |
| [queued-job-ignores-folders-group-and-copies](queued-job-ignores-folders-group-and-copies.md) | A job that waited ignored its folder's group and number of copies |
| [queued-leases-outlast-the-right-to-write](queued-leases-outlast-the-right-to-write.md) | A user who had lost the right to write a file was still given its lease |
| [queued-url-outlives-failed-transaction](queued-url-outlives-failed-transaction.md) | A URL that a failed block left in a pool is written all the same (open) |
| [queued-work-outlives-failed-transaction](queued-work-outlives-failed-transaction.md) | Work on a queue can commit after its transaction has failed |
| [quick-step-leaves-the-old-output-file](quick-step-leaves-the-old-output-file.md) | A quick step left an earlier run's output in its file |
| [quota-refusal-is-told-as-a-conflict](quota-refusal-is-told-as-a-conflict.md) | After a failover a quota's refusal was told as a conflict |
| [raced-rule-failed](raced-rule-failed.md) | A raced Snakemake rule failed for no known reason (open) |
| [rack-change-leaves-fragments-crowded](rack-change-leaves-fragments-crowded.md) | After `set-rack`, a coded block kept four fragments in one rack for good |
| [rack-returns-and-its-copies-are-deleted](rack-returns-and-its-copies-are-deleted.md) | A machine came back after 42 s, and its copies were deleted |
| [read-into-a-mapping-is-lost](read-into-a-mapping-is-lost.md) | A `read` straight into a writable mapping can be lost (open) |
| [read-into-write-only-mapping-fails](read-into-write-only-mapping-fails.md) | A `read` into a mapping that may only be written failed with `EFAULT` |
| [read-of-changing-file-never-ends](read-of-changing-file-never-ends.md) | A read of a file that kept changing could go on for ever |
| [read-only-default-acl-bars-import-and-restore](read-only-default-acl-bars-import-and-restore.md) | A read-only default ACL barred `import`, `cp --at` and `backup restore` |
| [read-only-mapping-beside-an-idle-writer-gets-sigbus](read-only-mapping-beside-an-idle-writer-gets-sigbus.md) | A read-only mapping beside an idle writer gets `SIGBUS` (open) |
| [read-only-mapping-misses-command](read-only-mapping-misses-command.md) | Under `run --mount`, a read-only mapping misses a command's changes |
| [read-parquet-mixes-two-versions](read-parquet-mixes-two-versions.md) | `read_parquet` can mix two versions of a file (open) |
| [read-parquet-skips-a-linked-partition](read-parquet-skips-a-linked-partition.md) | `read_parquet` leaves out a partition that is a link |
| [read-that-climbs-out-of-a-missing-folder-is-forgotten](read-that-climbs-out-of-a-missing-folder-is-forgotten.md) | A look that climbs out of a missing folder is forgotten |
| [read-then-map-gets-sigbus](read-then-map-gets-sigbus.md) | A program that only looks at a late writable mapping gets `SIGBUS` |
| [read-through-own-link-is-forgotten](read-through-own-link-is-forgotten.md) | A job was called up to date though a file had changed that it read through a link of its own |
| [reader-beside-a-live-appender-sees-a-torn-line](reader-beside-a-live-appender-sees-a-torn-line.md) | A reader beside appenders and a writer in place sees a torn line (open) |
| [reader-discards-unclosed-writes](reader-discards-unclosed-writes.md) | After writes were lost, everybody was shown the old file with no error |
| [reader-follows-a-later-writers-rewrite](reader-follows-a-later-writers-rewrite.md) | A reader that had outlasted its mount's writers was moved on by a later one |
| [reader-gets-estale](reader-gets-estale.md) | A reader got `ESTALE` |
| [reader-grows-mount-memory](reader-grows-mount-memory.md) | A mount's memory grew with every read of an open file |
| [reader-holds-up-forget-after-failover](reader-holds-up-forget-after-failover.md) | After a failover, a reader on a mount holds up `forget` |
| [reader-makes-writer-fail](reader-makes-writer-fail.md) | A reader made another process's write fail |
| [reader-misses-its-own-mounts-truncation-for-good](reader-misses-its-own-mounts-truncation-for-good.md) | A reader could miss its own mount's truncation for good |
| [reader-of-a-grown-file-fails-when-another-leaves-a-group](reader-of-a-grown-file-fails-when-another-leaves-a-group.md) | With `--all-users`, a reader of a file that has grown fails when another user leaves a group |
| [reader-of-a-log-misses-its-own-mounts-rewrite](reader-of-a-log-misses-its-own-mounts-rewrite.md) | A log's reader missed its own mount's rewrite |
| [reader-of-a-removed-file-misses-its-truncation](reader-of-a-removed-file-misses-its-truncation.md) | A removed file's reader missed its truncation |
| [reader-of-a-shared-log-sees-a-torn-line](reader-of-a-shared-log-sees-a-torn-line.md) | A reader of a log that two mounts append to saw a line that nobody wrote |
| [reader-that-opens-beside-a-close-misses-the-append](reader-that-opens-beside-a-close-misses-the-append.md) | A reader that opened beside a `close` missed the last append |
| [reader-that-opens-beside-a-writer-misses-its-writes](reader-that-opens-beside-a-writer-misses-its-writes.md) | A reader that opened beside a writer's open missed its writes |
| [readers-collapse-on-shared-link](readers-collapse-on-shared-link.md) | Readers that shared a link all failed |
| [readers-copy-codes-a-file-that-has-no-policy](readers-copy-codes-a-file-that-has-no-policy.md) | A reader's copy got a file coded after its owner had dropped the policy |
| [readers-copy-gets-a-log-coded-by-relinking](readers-copy-gets-a-log-coded-by-relinking.md) | A reader's copy got a log coded |
| [readers-cp-on-mount-decodes-archive](readers-cp-on-mount-decodes-archive.md) | A reader's `cp` on a mount decoded somebody else's coded file |
| [readers-mapping-keeps-an-idle-lease](readers-mapping-keeps-an-idle-lease.md) | A reader's mapping kept an idle writer's lease |
| [reads-of-many-jobs-fill-the-scheduler](reads-of-many-jobs-fill-the-scheduler.md) | The reads of one user's jobs added up in the scheduler as they ended |
| [readv-writes-outside-its-buffers](readv-writes-outside-its-buffers.md) | The mount wrote outside the buffers of a `readv` that overwrote its own vector |
| [rebalance-leaves-blocks-in-one-rack](rebalance-leaves-blocks-in-one-rack.md) | A rebalance left both copies of a block on one machine |
| [rebalance-never-ends](rebalance-never-ends.md) | A rebalance that could move nothing never ended |
| [recall-of-many-open-files-hangs-a-worker](recall-of-many-open-files-hangs-a-worker.md) | Recalling many leases hung a worker |
| [recalls-grow-without-bound](recalls-grow-without-bound.md) | A client that acknowledged no recalls lengthened a list without bound |
| [records-of-reads-outlive-all-files](records-of-reads-outlive-all-files.md) | Each ended job that had used its transaction kept a block for 30 days |
| [redirected-rewrite-still-shows-an-empty-file](redirected-rewrite-still-shows-an-empty-file.md) | A rewrite still showed an empty file beside a reader or a child |
| [refusals-outgrow-a-frame](refusals-outgrow-a-frame.md) | Refusals of changes could outgrow a frame |
| [refused-abort-leaves-work-to-commit](refused-abort-leaves-work-to-commit.md) | Work whose `abort` was refused was committed with the label's next transaction |
| [refused-commit-jams-a-wal-database](refused-commit-jams-a-wal-database.md) | A refused commit keeps new connections out of a WAL database |
| [refused-forget-writes-datanode-off](refused-forget-writes-datanode-off.md) | A refused `forget` had written the datanode off all the same |
| [refused-lookup-breaks-anothers-working-folder](refused-lookup-breaks-anothers-working-folder.md) | A refused lookup breaks another account's working folder (open) |
| [refused-mkdirs-fill-coordinator](refused-mkdirs-fill-coordinator.md) | A refused `mkdir -p` stayed in the coordinator's memory, uncounted |
| [refused-move-bars-own-removals](refused-move-bars-own-removals.md) | After a refused move of a folder, a task could not remove its own file there |
| [refused-move-becomes-removal](refused-move-becomes-removal.md) | A failed job lost a file that Python had moved into its output |
| [refused-nested-transactions-end-commits-the-outer](refused-nested-transactions-end-commits-the-outer.md) | Ending a refused nested transaction commits the outer one |
| [refused-restore-says-that-nothing-changed](refused-restore-says-that-nothing-changed.md) | A refused restore said that nothing was changed |
| [refused-resume-forgets-progress](refused-resume-forgets-progress.md) | After a refusal to resume it, a job with reduces showed no finished task |
| [refused-truncates-stall-all-commits](refused-truncates-stall-all-commits.md) | One user's refused truncates stopped everybody's commits |
| [relative-link-published-for-bytes](relative-link-published-for-bytes.md) | A relative link was published in place of bytes that were then thrown away |
| [relative-link-through-link-loses-replaced-file](relative-link-through-link-loses-replaced-file.md) | Replacing an output destroyed a file that the new one reached through two relative links |
| [relay-or-excerpt-falsifies](relay-or-excerpt-falsifies.md) | A datanode that relays or cuts a read can falsify it (open) |
| [relinked-clone-trades-sound-blocks-for-absent-ones](relinked-clone-trades-sound-blocks-for-absent-ones.md) | Compaction pointed a clone at a block whose datanodes were all down |
| [relinked-writer-loses-its-name](relinked-writer-loses-its-name.md) | A file that was put in place by `link` lost that name to eight others |
| [remade-link-above-output-is-refused](remade-link-above-output-is-refused.md) | A task that made a link above its job's output again, unchanged, was refused |
| [remapping-program-starves-a-writer](remapping-program-starves-a-writer.md) | A program that keeps mapping a file for a moment keeps out another mount's writer |
| [remount-runbook-loses-new-writes](remount-runbook-loses-new-writes.md) | The runbook for an unmounted disk threw away what had been written since |
| [removals-are-refused-for-an-estimate](removals-are-refused-for-an-estimate.md) | On full namenodes, removals were refused for room that earlier ones had not taken |
| [removals-fill-namenodes-for-good](removals-fill-namenodes-for-good.md) | Removing files that a snapshot saw filled the namenodes so far that the snapshot could not be deleted |
| [removed-file-gets-committed](removed-file-gets-committed.md) | A file that was removed while open was committed under a hidden name |
| [removed-file-refuses-writes](removed-file-refuses-writes.md) | A scratch file that was removed while open stopped taking writes |
| [removed-file-shows-a-hole](removed-file-shows-a-hole.md) | The reader of a removed file saw zeros where another had written |
| [removed-files-fill-xfs-disks](removed-files-fill-xfs-disks.md) | Removed files filled XFS disks |
| [removed-folder-hides-anothers-change](removed-folder-hides-anothers-change.md) | A job that had seen two states of a folder was called up to date, if it then removed that folder |
| [removed-folders-quota-binds-a-linked-file](removed-folders-quota-binds-a-linked-file.md) | A removed folder's quota still bound a file that had another name |
| [removed-link-closes-file-in-snapshot](removed-link-closes-file-in-snapshot.md) | Removing a second link closed an open file in a snapshot |
| [removed-link-shares-another-jobs-part](removed-link-shares-another-jobs-part.md) | A task could keep a second name for another job's part |
| [removed-lock-file-still-shows-a-link](removed-lock-file-still-shows-a-link.md) | A removed lock file still showed a link |
| [removed-log-fails-script](removed-log-fails-script.md) | Removing a running script's log failed it |
| [removed-log-fails-sqlites-commit](removed-log-fails-sqlites-commit.md) | A removed log failed SQLite's commit |
| [removed-newest-audit-file-leaves-no-gap](removed-newest-audit-file-leaves-no-gap.md) | Removing the audit log's newest file left no gap |
| [removed-open-file-reads-zeros-that-tmpdir-lost](removed-open-file-reads-zeros-that-tmpdir-lost.md) | A removed, open file read zeros that the mount's temporary disk had lost |
| [removed-queue-returns-open-to-all](removed-queue-returns-open-to-all.md) | A removed queue came back open to all |
| [removed-schedules-snapshots-are-shed](removed-schedules-snapshots-are-shed.md) | Full disks cost the snapshots of a removed schedule |
| [removed-system-folder-mixes-up-jobs](removed-system-folder-mixes-up-jobs.md) | After an administrator removed `/.pactfs`, a job published another's output |
| [removed-working-folder-conflicts-with-root](removed-working-folder-conflicts-with-root.md) | A `stat` of a removed working folder conflicted with any new name in `/` |
| [removing-another-link-fails-writer](removing-another-link-fails-writer.md) | A writer lost its writes when another client removed a different link of its file |
| [rename-just-after-commit-fails-reader](rename-just-after-commit-fails-reader.md) | A reader got `ESTALE` if its file was renamed just after its own mount's commit |
| [rename-refused-while-folder-is-counted](rename-refused-while-folder-is-counted.md) | A rename within a folder was refused while its new quota was being counted |
| [renamed-then-moved-file-is-lost](renamed-then-moved-file-is-lost.md) | A failed job lost a file that a task had renamed, and then moved into its `outputs` |
| [renaming-above-a-mount-loses-stores-under-a-lock](renaming-above-a-mount-loses-stores-under-a-lock.md) | A mount that was moved or detached lost stores under a lock |
| [renaming-over-snapshots-replaces-them](renaming-over-snapshots-replaces-them.md) | A rename could replace `.snapshots` |
| [renewals-fill-namenode-disks](renewals-fill-namenode-disks.md) | One user's renewals could fill the namenodes' disks, so that not even a removal committed |
| [renewals-stall-every-commit](renewals-stall-every-commit.md) | One user's renewals could stall everybody's commits |
| [reopening-program-starves-a-writer](reopening-program-starves-a-writer.md) | A program that kept opening a file kept another mount from writing it |
| [repair-collapses-on-slow-link](repair-collapses-on-slow-link.md) | Repair over a slow link made hardly a copy |
| [repair-fails-on-a-very-slow-link](repair-fails-on-a-very-slow-link.md) | A block of several parts was never repaired over a link of less than about 90 KB/s |
| [repair-insists-on-unreachable-rack](repair-insists-on-unreachable-rack.md) | Repair kept choosing a rack that could not reach the source |
| [repair-waits-a-heartbeat-between-fetches](repair-waits-a-heartbeat-between-fetches.md) | Repair was too slow for the simulator's limit, from seed 7307277 |
| [repeated-after-ignores-folders-copies](repeated-after-ignores-folders-copies.md) | A job that named another twice in `after` ignored its folder's copies |
| [repeated-cancellation-ends-next-job](repeated-cancellation-ends-next-job.md) | One `job cancel` could end two jobs |
| [repeated-commits-stall-all-commits](repeated-commits-stall-all-commits.md) | Repeats of one user's commits that lacked receipts held up everybody's |
| [repeated-revocation-outlives-an-abandoned-restore](repeated-revocation-outlives-an-abandoned-restore.md) | A revocation outlived a restore that was given up |
| [repeated-submit-fails-the-next-job](repeated-submit-fails-the-next-job.md) | A job that was submitted twice fails the one after it for a later change (open) |
| [replaced-folder-hides-a-missed-name](replaced-folder-hides-a-missed-name.md) | A missed name was forgotten if others replaced the folder that the job had made for it |
| [replaced-folders-quota-binds-a-linked-file](replaced-folders-quota-binds-a-linked-file.md) | A replaced folder's quota still binds a file that has another name (open) |
| [replaced-output-hides-change](replaced-output-hides-change.md) | A job was up to date though others had changed the old output after its tasks read that |
| [replaced-output-loses-copies-set-during-the-job](replaced-output-loses-copies-set-during-the-job.md) | A replaced output loses copies that were set while its job ran (open) |
| [replacing-destroys-what-tasks-put-there](replacing-destroys-what-tasks-put-there.md) | A job with `replace = true` destroyed what its tasks had put at its output's path |
| [replayed-copy-from-a-deleted-snapshot-commits-nothing](replayed-copy-from-a-deleted-snapshot-commits-nothing.md) | A copy from a snapshot could be confirmed though it had copied nothing |
| [replica-test-finds-folder-locked](replica-test-finds-folder-locked.md) | A test of the replicas once found a restarted node's folder locked |
| [requeued-script-completes-on-zeros-that-its-disk-lost](requeued-script-completes-on-zeros-that-its-disk-lost.md) | A requeued script completed on zeros that its disk gave it |
| [reservation-fills-a-cap-that-nothing-uses](reservation-fills-a-cap-that-nothing-uses.md) | A reservation filled a cap that nothing used |
| [reserve-open-for-a-second](reserve-open-for-a-second.md) | Just after a namenode's disk fills, a user can write into the reserve (open) |
| [restart-forgets-known-rot](restart-forgets-known-rot.md) | After a restart, `wait-safe` passed a copy that `fsck` had found corrupt |
| [restart-lets-unread-copies-displace-good-ones](restart-lets-unread-copies-displace-good-ones.md) | A datanode that restarts while it reads what it brought back has good copies deleted for unread ones |
| [restart-of-roomy-datanodes-sheds-the-snapshots](restart-of-roomy-datanodes-sheds-the-snapshots.md) | A restart of the datanodes that had room cost the scheduled snapshots |
| [restarted-namenode-fetches-needless-checkpoint](restarted-namenode-fetches-needless-checkpoint.md) | A namenode that was away only briefly could need a whole checkpoint |
| [restarted-worker-keeps-ended-jobs-runs](restarted-worker-keeps-ended-jobs-runs.md) | A restarted worker kept an ended job's runs |
| [restore-does-not-name-a-broken-snapshot](restore-does-not-name-a-broken-snapshot.md) | A second restore kept a broken snapshot, and did not name it |
| [restore-misses-a-snapshot-whose-lost-block-patches-hide](restore-misses-a-snapshot-whose-lost-block-patches-hide.md) | A restore did not name a snapshot whose lost block patches hide |
| [restore-misses-snapshot-of-a-removed-tree](restore-misses-snapshot-of-a-removed-tree.md) | A restore's search for losses missed a snapshot of a removed tree |
| [restore-revives-revoked-keys](restore-revives-revoked-keys.md) | A restore of the metadata revived revoked keys |
| [restore-splits-linked-symlink](restore-splits-linked-symlink.md) | Two names of one symbolic link were restored as two links |
| [restore-stops-a-client-that-changed-nothing](restore-stops-a-client-that-changed-nothing.md) | A restore stops a client that changed nothing (open) |
| [restore-to-a-new-path-exits-1-after-changes](restore-to-a-new-path-exits-1-after-changes.md) | A restore to another name exited 1 after it had made folders |
| [restore-with-final-slash-opens-private-home](restore-with-final-slash-opens-private-home.md) | A final slash made a restore open a private home |
| [restored-backup-is-listed-with-a-later-date](restored-backup-is-listed-with-a-later-date.md) | A restored backup was listed with the date of the restore |
| [restored-backup-loses-its-patched-files-blocks](restored-backup-loses-its-patched-files-blocks.md) | A restored backup lost its patched files' hidden blocks |
| [restored-job-can-be-neither-run-nor-resumed](restored-job-can-be-neither-run-nor-resumed.md) | After a restore of the metadata, the advice for a job that keeps going went in a circle |
| [restored-live-backup-gives-wrong-answers](restored-live-backup-gives-wrong-answers.md) | A namenode that was restored from a backup of its running self gave wrong answers |
| [restored-namenodes-swap-in-anothers-bytes](restored-namenodes-swap-in-anothers-bytes.md) | After the namenodes were restored, a file turned into another user's bytes |
| [restored-namenodes-take-empty-filesystem](restored-namenodes-take-empty-filesystem.md) | Namenodes that were given their real folders back overwrote them with an empty filesystem |
| [restored-parent-folder-loses-its-quota](restored-parent-folder-loses-its-quota.md) | A folder above a restored tree came back without its quota |
| [restoring-tree-by-tree-opens-what-the-root-closed](restoring-tree-by-tree-opens-what-the-root-closed.md) | Restoring tree by tree opened what the root had closed |
| [results-above-the-output-are-lost](results-above-the-output-are-lost.md) | What a task wrote in the folder above `$PACTFS_OUT` was thrown away |
| [resume-changes-pactfs-out](resume-changes-pactfs-out.md) | `$PACTFS_OUT` was another path after `job resume` |
| [resume-misses-a-folder-of-own-writes](resume-misses-a-folder-of-own-writes.md) | A job resumes though a folder in which it read its own file has moved |
| [resume-misses-a-name-in-a-remade-folder](resume-misses-a-name-in-a-remade-folder.md) | Resuming missed a new name in a folder that the job had made again |
| [resume-misses-file-taken-from-removed-folder](resume-misses-file-taken-from-removed-folder.md) | A job could be resumed though a file that it read was moved away, if it then removed that file's folder |
| [resume-mixes-old-and-new](resume-mixes-old-and-new.md) | A resumed job published samples of which some had seen the old reference and some the new |
| [resumed-copy-mixes-two-snapshots-attributes](resumed-copy-mixes-two-snapshots-attributes.md) | A resumed `cp --at -r` kept another snapshot's extended attributes |
| [resumed-data-hides-change-to-replacement](resumed-data-hides-change-to-replacement.md) | A resumed job's `data` hides some changes to what the job put in another thing's place |
| [resumed-data-hides-mended-file](resumed-data-hides-mended-file.md) | A resumed job read the old bytes of a file that both it and others had changed |
| [resumed-data-hides-others-changes](resumed-data-hides-others-changes.md) | A resumed job's `data` hid what others had done |
| [resumed-data-shows-own-folder-times](resumed-data-shows-own-folder-times.md) | After `job resume`, `data` shows the times and counts of links that the job's writes have left |
| [resumed-data-shows-own-touch](resumed-data-shows-own-touch.md) | After `job resume`, `data` showed the job's own `touch` and `chmod` |
| [resumed-data-shows-own-writes](resumed-data-shows-own-writes.md) | After `job resume`, `data` showed what the job's finished tasks had written |
| [resumed-decoding-destroys-a-block-with-unnoticed-rot](resumed-decoding-destroys-a-block-with-unnoticed-rot.md) | Resumed decoding destroyed a block whose copy had rotted unnoticed |
| [resumed-dependent-enters-closed-queue](resumed-dependent-enters-closed-queue.md) | A resumed dependent entered a closed queue |
| [resumed-halved-restore-gives-wrong-times](resumed-halved-restore-gives-wrong-times.md) | A restore that was resumed within a split round gave wrong times |
| [resumed-job-is-stale-at-once](resumed-job-is-stale-at-once.md) | A resumed job can be called stale as soon as it has published |
| [resumed-job-is-stale-by-its-own-chmod](resumed-job-is-stale-by-its-own-chmod.md) | A resumed job is stale by its own `chmod` (open) |
| [resumed-jobs-use-up-reserve](resumed-jobs-use-up-reserve.md) | A user could use up the namenodes' reserve by resuming a job that kept failing |
| [resumed-listing-shows-own-names](resumed-listing-shows-own-names.md) | After `job resume`, a listing through `data` shows names that the job has added |
| [resumed-restore-of-a-pruned-point-takes-the-newest](resumed-restore-of-a-pruned-point-takes-the-newest.md) | A restore that is run again after its point was pruned takes the newest |
| [resumed-restore-takes-the-newest-point](resumed-restore-takes-the-newest-point.md) | A restore of a named point that was run again without it restored the newest |
| [retire-loses-a-commit-in-silence](retire-loses-a-commit-in-silence.md) | `node retire` could lose a confirmed commit if one namenode was on an older disk |
| [retired-job-taken-for-running](retired-job-taken-for-running.md) | A job that was retired while its name was being looked up was joined as if it still ran |
| [retired-namenodes-audit-lines-vanish-with-no-gap](retired-namenodes-audit-lines-vanish-with-no-gap.md) | A retired namenode's lines left the audit log with no gap |
| [retried-wal-connection-corrupts-the-database](retried-wal-connection-corrupts-the-database.md) | A WAL connection that tried again ruined its database |
| [retries-cut-stdin-short](retries-cut-stdin-short.md) | `run --retries` gave a command only the start of its stdin |
| [retry-of-run-gets-zeros-for-its-stdin](retry-of-run-gets-zeros-for-its-stdin.md) | A retry of `run` got zeros for its stdin, and committed them |
| [returning-copies-displace-good-ones](returning-copies-displace-good-ones.md) | The unread copies of a returning datanode took the place of good ones |
| [returning-copies-still-displace-good-ones](returning-copies-still-displace-good-ones.md) | Unread copies still took the place of good ones, if they spread a block or another holder was away |
| [returning-namenode-waits-on-hung-disk](returning-namenode-waits-on-hung-disk.md) | A returning namenode asked only the follower whose disk hung |
| [revived-folders-lose-their-coding](revived-folders-lose-their-coding.md) | `cp --at -r` dropped folders' coding and extended attributes |
| [revived-name-is-not-seen-as-link](revived-name-is-not-seen-as-link.md) | A file of very many names was taken for dead, though a kept tree had just brought one back |
| [revived-tree-gets-an-open-parent](revived-tree-gets-an-open-parent.md) | `cp --at -r` made a private parent open to all |
| [revocation-exits-1-and-takes-effect](revocation-exits-1-and-takes-effect.md) | A revocation exited 1, and then took effect |
| [revoked-name-reads-with-old-groups-in-a-restore](revoked-name-reads-with-old-groups-in-a-restore.md) | During a restore, the new holder of a name had the old holder's groups |
| [revoked-reader-stops-others-following](revoked-reader-stops-others-following.md) | A revoked reader kept others from following a log |
| [revoked-user-fails-later-openers](revoked-user-fails-later-openers.md) | A revoked user's descriptor failed the stores of a later opener |
| [revoked-user-fails-others-writes](revoked-user-fails-others-writes.md) | A revoked user's descriptor fails others' stores (open) |
| [rewritten-file-changed-before-job-ends](rewritten-file-changed-before-job-ends.md) | A job was called up to date though somebody had overwritten a file that it had read and rewritten |
| [rewritten-file-changed-in-same-batch](rewritten-file-changed-in-same-batch.md) | A change in the very batch that committed a task was taken for the task's own |
| [rm-takes-a-final-dot](rm-takes-a-final-dot.md) | `rm -r /results/.` removed the folder |
| [rollback-brings-back-broken-snapshots-and-backups](rollback-brings-back-broken-snapshots-and-backups.md) | A rollback brought back snapshots and backups without their blocks, and named none |
| [rollback-goes-unnoticed](rollback-goes-unnoticed.md) | Namenodes on old disks serve old rows while no datanode runs |
| [rollback-lets-a-revoked-user-in-by-a-mount](rollback-lets-a-revoked-user-in-by-a-mount.md) | During a rollback, a revoked user could read through a mount for all users |
| [rollback-loses-a-file-that-nobody-touched](rollback-loses-a-file-that-nobody-touched.md) | A rollback loses a file that nobody touched (open) |
| [rollback-reruns-scripts-and-reuses-their-ids](rollback-reruns-scripts-and-reuses-their-ids.md) | After an accepted rollback a script ran again, and an id was given out twice |
| [rollback-revives-a-nodes-key](rollback-revives-a-nodes-key.md) | A rollback that was accepted early revived revoked keys, and two datanodes could shut users out |
| [rollback-revives-revoked-keys](rollback-revives-revoked-keys.md) | A rollback of the namenodes revived revoked keys |
| [rollback-that-no-datanode-heard-of](rollback-that-no-datanode-heard-of.md) | A rollback that no running datanode can tell of raises no alarm (open) |
| [rollback-to-before-any-scheduler-reuses-ids](rollback-to-before-any-scheduler-reuses-ids.md) | A rollback to before the first scheduler reused ids |
| [room-kept-for-tasks-fails-a-job-over-its-quota](room-kept-for-tasks-fails-a-job-over-its-quota.md) | Room that is kept for one user's tasks fails another's job on its quota (open) |
| [rot-in-one-part-is-never-mended](rot-in-one-part-is-never-mended.md) | Two copies that were rotten within the same MiB were never mended |
| [rounded-room-stops-shedding](rounded-room-stops-shedding.md) | A dead datanode's rounded room stops shedding (open) |
| [routed-answers-fill-a-relay](routed-answers-fill-a-relay.md) | One connection could fill a relay's memory with routed answers |
| [rule-commits-stale-reads](rule-commits-stale-reads.md) | A rule's output of a corrected input passes for up to date (open) |
| [rule-loses-a-files-copies](rule-loses-a-files-copies.md) | A file that a Snakemake rule edits with `sed -i` loses its copies (open) |
| [rules-that-end-together-fail-over-the-same-bytes](rules-that-end-together-fail-over-the-same-bytes.md) | Snakemake rules that end together fail over the same bytes (open) |
| [rules-that-make-one-folder-alike-fail](rules-that-make-one-folder-alike-fail.md) | Rules that made one folder alike failed |
| [rules-that-tag-one-new-folder-alike-fail](rules-that-tag-one-new-folder-alike-fail.md) | Snakemake rules that tag one new folder alike fail (open) |
| [run-commits-after-an-ignored-failed-read](run-commits-after-an-ignored-failed-read.md) | `pactfs run` committed though its script had ignored a read of lost bytes |
| [run-hangs-if-its-parent-blocks-sigchld](run-hangs-if-its-parent-blocks-sigchld.md) | `pactfs run` hangs if its parent blocks `SIGCHLD` |
| [run-hangs-if-its-parent-ignores-sigchld](run-hangs-if-its-parent-ignores-sigchld.md) | `pactfs run` can hang if its parent ignores `SIGCHLD` |
| [run-ignores-cluster-flag](run-ignores-cluster-flag.md) | Under `run`, a command ignored the cluster and user that it was given |
| [run-joins-job-with-old-input](run-joins-job-with-old-input.md) | `job run` joined a running job whose input had since been corrected |
| [run-leaves-stopped-process](run-leaves-stopped-process.md) | `run` could leave a process frozen for ever |
| [run-mount-commits-without-mapped-writes](run-mount-commits-without-mapped-writes.md) | `run --mount` committed zeros for a mapping's writes |
| [run-mount-hides-stores-from-commands](run-mount-hides-stores-from-commands.md) | Commands under `run --mount` did not see what was stored through a mapping |
| [run-mount-hides-writes-from-commands](run-mount-hides-writes-from-commands.md) | Commands under `run --mount` did not see writes to a file that was still open |
| [run-mount-lookup-spins-forever](run-mount-lookup-spins-forever.md) | A lookup under `run --mount` never returned |
| [run-mount-makes-a-touched-source-look-old](run-mount-makes-a-touched-source-look-old.md) | `run --mount` made a touched source look old |
| [run-mount-mapping-undoes-command](run-mount-mapping-undoes-command.md) | Under `run --mount`, a busy mapping undid commands' writes to its page |
| [run-mount-mapping-undoes-pwrite](run-mount-mapping-undoes-pwrite.md) | Under `run --mount`, a mapping undid a `pwrite` to its page |
| [run-mount-merge-undoes-command](run-mount-merge-undoes-command.md) | Under `run --mount`, a mapping can undo a command's write between two of its stores |
| [run-mount-reads-other-file](run-mount-reads-other-file.md) | An open file under `run --mount` gave another file's bytes |
| [run-mount-removes-wrong-link](run-mount-removes-wrong-link.md) | `run --mount` removed another link of a file that was removed while open |
| [run-mount-shows-a-commands-write-as-old](run-mount-shows-a-commands-write-as-old.md) | `run --mount` showed a command's write as old |
| [run-mount-shows-newer-mtime](run-mount-shows-newer-mtime.md) | `run --mount` showed old bytes with the newest time |
| [rwf-append-after-a-write-overwrites-an-append](rwf-append-after-a-write-overwrites-an-append.md) | `RWF_APPEND` after another write overwrote an append |
| [rwf-append-overwrites-anothers-append](rwf-append-overwrites-anothers-append.md) | `RWF_APPEND` overwrote another client's append |
| [s3-annotation-or-half-named-part-overwrites-the-object](s3-annotation-or-half-named-part-overwrites-the-object.md) | An annotation, or a part with half its name, replaced the object |
| [s3-copy-in-parts-lets-in-whom-the-acl-kept-out](s3-copy-in-parts-lets-in-whom-the-acl-kept-out.md) | A copy by S3 let in whom its source kept out |
| [s3-copy-of-a-key-with-a-space-takes-another-object](s3-copy-of-a-key-with-a-space-takes-another-object.md) | A copy of `CD4 T.csv` took `CD4+T.csv` |
| [s3-deleted-folder-marker-leaves-a-key-that-nobody-put](s3-deleted-folder-marker-leaves-a-key-that-nobody-put.md) | Deleting a folder's key left keys that nobody had put |
| [s3-download-goes-on-after-a-chmod](s3-download-goes-on-after-a-chmod.md) | A download by S3 goes on after its file is closed to the reader (open) |
| [s3-java-sdk-cannot-put-with-a-content-encoding](s3-java-sdk-cannot-put-with-a-content-encoding.md) | Amazon's SDK for Java could not store a Content-Encoding |
| [s3-large-upload-can-never-be-completed](s3-large-upload-can-never-be-completed.md) | A large upload took all its parts, and could not be completed |
| [s3-listing-turns-a-carriage-return-into-another-key](s3-listing-turns-a-carriage-return-into-another-key.md) | A listing turned a carriage return into a line feed |
| [s3-metadata-outlives-a-write-that-keeps-the-time](s3-metadata-outlives-a-write-that-keeps-the-time.md) | An object kept the headers of its old bytes |
| [s3-metadata-outlives-an-edit-by-rename-or-after-touch](s3-metadata-outlives-an-edit-by-rename-or-after-touch.md) | An object's stored headers outlive an edit that keeps its size and time (open) |
| [s3-move-onto-a-link-to-the-source-loses-the-file](s3-move-onto-a-link-to-the-source-loses-the-file.md) | A move onto a link to its source destroyed the only copy |
| [s3-new-metadata-on-a-link-opens-a-closed-file](s3-new-metadata-on-a-link-opens-a-closed-file.md) | New metadata on a link opened a closed file |
| [s3-one-refused-key-leaves-a-deletions-folders-as-keys](s3-one-refused-key-leaves-a-deletions-folders-as-keys.md) | One refused key of a deletion left the others' folders as keys |
| [s3-overwrite-drops-a-large-or-linked-files-attributes](s3-overwrite-drops-a-large-or-linked-files-attributes.md) | An overwrite dropped a large or linked file's extended attributes |
| [s3-presigned-put-with-a-content-type-is-refused](s3-presigned-put-with-a-content-type-is-refused.md) | A presigned PUT with a content type was refused |
| [s3-presigned-url-ignores-its-copy-source-and-checksum](s3-presigned-url-ignores-its-copy-source-and-checksum.md) | A presigned copy emptied its destination |
| [s3-put-misjudges-a-folder-that-changed-during-its-upload](s3-put-misjudges-a-folder-that-changed-during-its-upload.md) | A PUT marked the wrong folders as its own |
| [s3-put-to-a-linked-key-overwrites-another-object](s3-put-to-a-linked-key-overwrites-another-object.md) | A PUT to one key overwrote another that was linked to it |
| [s3-racing-conditional-deletes-all-win](s3-racing-conditional-deletes-all-win.md) | All racing conditional deletions won |
| [s3-rename-or-encryption-call-overwrites-the-object](s3-rename-or-encryption-call-overwrites-the-object.md) | S3 calls that are not offered overwrote or deleted their object |
| [s3-sync-deletes-its-copy-of-a-folder-that-was-closed](s3-sync-deletes-its-copy-of-a-folder-that-was-closed.md) | A sync deleted its copy of a folder that had been closed |
| [s3-sync-deletes-the-bytes-of-a-key-that-it-keeps](s3-sync-deletes-the-bytes-of-a-key-that-it-keeps.md) | Deleting one S3 key deletes another that is a symbolic link to it (open) |
| [s3-sync-misses-a-file-that-was-rolled-back](s3-sync-misses-a-file-that-was-rolled-back.md) | A sync missed a file that had been rolled back |
| [s3-sync-misses-what-a-long-transaction-commits](s3-sync-misses-what-a-long-transaction-commits.md) | An S3 mirror misses what a long transaction commits (open) |
| [s3-upload-over-a-file-is-refused-after-all-its-parts](s3-upload-over-a-file-is-refused-after-all-its-parts.md) | An upload over a file was refused after all its parts |
| [s3-upload-over-a-link-in-a-sticky-folder-is-refused-after-all-its-parts](s3-upload-over-a-link-in-a-sticky-folder-is-refused-after-all-its-parts.md) | An upload over a link in a sticky folder was refused only after all its parts |
| [salloc-exits-129-after-its-own-scancel](salloc-exits-129-after-its-own-scancel.md) | `salloc` exited 129 if its command had just cancelled the job |
| [saved-append-was-torn](saved-append-was-torn.md) | A saved file had a torn append (open) |
| [saving-runs-never-catches-up](saving-runs-never-catches-up.md) | A worker that needed over 10 s to save its runs sent them again every 10 s |
| [scattered-commit-and-mount-wait-for-each-other](scattered-commit-and-mount-wait-for-each-other.md) | A large commit and a mount waited for each other for good |
| [scattered-file-cannot-be-copied](scattered-file-cannot-be-copied.md) | A file of very many scattered pieces could not be copied |
| [scattered-file-cannot-be-truncated](scattered-file-cannot-be-truncated.md) | A file of very many scattered pieces could not be emptied in one step |
| [scattered-rot-erases-filesystem](scattered-rot-erases-filesystem.md) | Rot that nobody looked for gathered on all three namenodes, which then erased themselves |
| [schedule-set-again-makes-no-snapshot](schedule-set-again-makes-no-snapshot.md) | Setting the schedule that `init` had made gave no snapshot |
| [schedule-set-returns-before-its-first-snapshot](schedule-set-returns-before-its-first-snapshot.md) | `snapshot schedule set` returned before its first snapshot existed |
| [scheduler-multiplies-huge-requests](scheduler-multiplies-huge-requests.md) | The scheduler made ten times a request's size of it |
| [schedulers-clock-deletes-what-jobs-keep](schedulers-clock-deletes-what-jobs-keep.md) | A scheduler's wrong clock deleted what jobs keep |
| [schedulers-clock-forgets-ended-jobs](schedulers-clock-forgets-ended-jobs.md) | A scheduler's wrong clock forgets jobs that have ended (open) |
| [schedulers-depose-each-other-over-a-million-maps](schedulers-depose-each-other-over-a-million-maps.md) | Schedulers depose each other over a job of a million maps (open) |
| [scratch-write-error-publishes-zeros](scratch-write-error-publishes-zeros.md) | A write that the scratch disk lost was published as zeros |
| [script-builds-on-a-commit-that-a-restore-undid](script-builds-on-a-commit-that-a-restore-undid.md) | A shell script builds on a commit that a restore has undone (open) |
| [script-commits-zeros-that-its-scratch-disk-lost](script-commits-zeros-that-its-scratch-disk-lost.md) | A script committed zeros that its scratch disk gave it |
| [script-completes-though-its-command-met-an-outage](script-completes-though-its-command-met-an-outage.md) | A script completed though its command had found no namenode |
| [script-completes-though-its-import-was-refused](script-completes-though-its-import-was-refused.md) | A script completed though its import was refused |
| [script-completes-with-cut-output-on-full-scratch](script-completes-with-cut-output-on-full-scratch.md) | A script completed with cut output on a full scratch disk |
| [script-completes-with-hole-after-full-disks](script-completes-with-hole-after-full-disks.md) | A script completed with a hole in its output |
| [script-fails-for-a-write-lost-before-it-began](script-fails-for-a-write-lost-before-it-began.md) | A script fails for a write that its disk had lost before it began |
| [script-ignores-a-cluster-flag-that-is-no-client-file](script-ignores-a-cluster-flag-that-is-no-client-file.md) | In a script, a `--cluster` that is a pipe, a folder or an empty file can be ignored |
| [script-ignores-an-unreadable-cluster-flag](script-ignores-an-unreadable-cluster-flag.md) | In a script, a `--cluster` that cannot be read can be ignored |
| [script-ignores-cluster-flag](script-ignores-cluster-flag.md) | In a batch script, `--cluster` can be ignored, and the command acts on the wrong cluster |
| [script-inherits-a-gpu](script-inherits-a-gpu.md) | A script inherited the number of another's GPU |
| [script-is-blamed-when-its-sbatch-meets-an-outage](script-is-blamed-when-its-sbatch-meets-an-outage.md) | A script was blamed when its `sbatch` met an outage |
| [script-refuses-a-piped-key-that-it-would-use](script-refuses-a-piped-key-that-it-would-use.md) | In a script, a piped key was refused even by commands that would use it |
| [script-refuses-its-submitters-own-cluster-flag](script-refuses-its-submitters-own-cluster-flag.md) | Under a task account, a script's `--cluster` was refused though it named the submitter's own file |
| [script-saves-in-a-home-that-is-removed](script-saves-in-a-home-that-is-removed.md) | A script saved its results in a home that was removed |
| [script-that-excludes-its-only-workers-waits-for-ever](script-that-excludes-its-only-workers-waits-for-ever.md) | A script that excluded its only workers waited for ever |
| [script-that-watches-a-file-deadlocks-at-a-cap](script-that-watches-a-file-deadlocks-at-a-cap.md) | A script that waited for another's file deadlocked at a queue's cap |
| [script-with-a-cache-fails-when-it-tidies-its-folder](script-with-a-cache-fails-when-it-tidies-its-folder.md) | A script that left a cache in its home failed if it had closed or removed its folder |
| [script-writes-beneath-a-mount-with-a-leftover](script-writes-beneath-a-mount-with-a-leftover.md) | A script wrote beneath a mount whose folder had a leftover |
| [script-writes-beneath-the-users-mount](script-writes-beneath-the-users-mount.md) | A script wrote beneath its user's mount |
| [scripts-cleanup-of-own-files-removes-a-colleagues](scripts-cleanup-of-own-files-removes-a-colleagues.md) | A script's `find -user $USER -delete` removed a colleague's files |
| [scripts-command-drains-a-pipe-for-its-key](scripts-command-drains-a-pipe-for-its-key.md) | A script's file command reads its own input as a client file, and saves an empty file |
| [scripts-command-waits-for-its-readers-helper](scripts-command-waits-for-its-readers-helper.md) | In a batch script, a file command waited for, or killed, the helpers of a process substitution |
| [scripts-own-command-does-not-take-its-turn](scripts-own-command-does-not-take-its-turn.md) | A script's own command did not wait for its mount |
| [scripts-run-commits-after-an-ignored-failed-read](scripts-run-commits-after-an-ignored-failed-read.md) | In a batch script, `pactfs run` commits though its command has ignored a read of damaged bytes |
| [scripts-run-is-not-stopped-early](scripts-run-is-not-stopped-early.md) | In a batch script, `pactfs run` did not stop a command that could no longer commit |
| [scripts-run-refuses-its-submitters-own-file](scripts-run-refuses-its-submitters-own-file.md) | In a script, `run` refuses a command that names its submitter's own file |
| [scripts-setfacl-for-its-user-names-a-number](scripts-setfacl-for-its-user-names-a-number.md) | A script's `setfacl u:$USER` named a number |
| [scrub-misses-or-forgets-damage](scrub-misses-or-forgets-damage.md) | `fsck` passed a store that the next start would set aside, and a scrub could forget what another had found |
| [scrubber-never-returns-to-old-blocks](scrubber-never-returns-to-old-blocks.md) | The scrubber never came back to old blocks while new ones were written |
| [second-cut-file-is-not-recovered](second-cut-file-is-not-recovered.md) | The way back to a cut commit worked only once |
| [second-failover-kills-long-transaction](second-failover-kills-long-transaction.md) | A second failover during a long replay lost the transaction |
| [second-fsck-finds-the-same-copy](second-fsck-finds-the-same-copy.md) | `fsck` said to run it again, and then failed on the same copy |
| [second-mount-of-transaction-loses-write](second-mount-of-transaction-loses-write.md) | Two mounts of one transaction missed each other's writes |
| [second-move-hides-that-a-mapped-file-grew](second-move-hides-that-a-mapped-file-grew.md) | A mapping of a file that grew and then changed got `SIGBUS` |
| [second-pass-outlasts-its-timeout](second-pass-outlasts-its-timeout.md) | A second `import` or `export` waited out an outage for every file |
| [second-restart-fails-renewing-put](second-restart-fails-renewing-put.md) | Two quick restarts of datanodes failed a large put at its commit |
| [secrets-replaced-at-a-rollback-revive-keys](secrets-replaced-at-a-rollback-revive-keys.md) | New secrets at a rollback revived revoked keys |
| [sed-without-root-reopens-a-file-that-its-acl-closed](sed-without-root-reopens-a-file-that-its-acl-closed.md) | In a user namespace, `sed -i` and `cp -p` reopened a file that its ACL had closed |
| [seek-stops-within-large-append](seek-stops-within-large-append.md) | A seek to the end can stop within another client's large append |
| [sendfile-can-copy-padding](sendfile-can-copy-padding.md) | `sendfile` can copy the padding of a file's last page |
| [sendfile-from-data-hangs-worker](sendfile-from-data-hangs-worker.md) | Tasks that sent files of `data` to stdout with `sendfile` hung their worker past `kill -9` |
| [sendfile-misses-growth](sendfile-misses-growth.md) | `sendfile` and mappings never saw a file grow that had had no pages |
| [sendfile-stops-within-huge-append](sendfile-stops-within-huge-append.md) | `sendfile` can stop within another client's append of over 64 MiB (open) |
| [sendfile-zeros-after-truncate](sendfile-zeros-after-truncate.md) | `sendfile` gave zeros after a file was cut and grew again |
| [service-discards-a-killed-afreshs-draft](service-discards-a-killed-afreshs-draft.md) | The service discards what a killed `--afresh` had sent (open) |
| [set-coding-stops-at-a-long-path](set-coding-stops-at-a-long-path.md) | `set-coding -r` stopped at a path of over 4,096 bytes |
| [setup-overwrites-keys](setup-overwrites-keys.md) | Setting up replaced keys that cannot be made again |
| [shared-pages-end-early](shared-pages-end-early.md) | `sendfile` ends early on a file whose pages scripts share (open) |
| [shared-pieces-hide-a-read](shared-pieces-hide-a-read.md) | A script's read of a large file could leave no audit line |
| [shedding-fills-the-namenodes](shedding-fills-the-namenodes.md) | Shedding a snapshot could fill small namenodes to the last byte |
| [shedding-overrates-rows-with-similar-names](shedding-overrates-rows-with-similar-names.md) | A snapshot was shed for rows that compress to little |
| [shell-rewrite-shows-an-empty-file](shell-rewrite-shows-an-empty-file.md) | A shell's `>` showed others an empty file |
| [shipped-folder-loses-empty-folders-and-names](shipped-folder-loses-empty-folders-and-names.md) | A shipped folder lost its empty folders, and some names |
| [shipped-folders-spin-worker-after-cancel](shipped-folders-spin-worker-after-cancel.md) | A job that shipped many deep folders kept its worker busy long after it was cancelled |
| [short-blocks-of-a-coded-file-are-never-joined](short-blocks-of-a-coded-file-are-never-joined.md) | A coded file's short blocks were never joined |
| [short-log-speaks-for-unreadable-store](short-log-speaks-for-unreadable-store.md) | A store that could not be read was deleted on the word of a log that had lost its end |
| [short-store-stops-every-start](short-store-stops-every-start.md) | A namenode whose store had lost its last pages panicked at every start |
| [shuffle-memory-is-unreserved](shuffle-memory-is-unreserved.md) | A worker's shuffle takes memory that no task has reserved (open) |
| [shutil-copy2-without-root-opens-what-an-acl-closed](shutil-copy2-without-root-opens-what-an-acl-closed.md) | Without root, `shutil.copy2` opens what an ACL had closed (open) |
| [shutil-move-publishes-a-file-with-lost-writes](shutil-move-publishes-a-file-with-lost-writes.md) | Python's `shutil.move` put a file with lost writes in place |
| [signal-for-steps-ends-an-allocation](signal-for-steps-ends-an-allocation.md) | A signal for the steps ended their allocation |
| [signal-to-srun-kills-the-steps-children](signal-to-srun-kills-the-steps-children.md) | A signal to `srun` killed the step's children |
| [silent-datanodes-go-unheard](silent-datanodes-go-unheard.md) | Blank namenodes made a second filesystem, if all the datanodes that remembered the first were silent |
| [silent-namenode-delays-writes-after-full-disks](silent-namenode-delays-writes-after-full-disks.md) | After the namenodes had been full, one that was paused stalled writes for 2 s more |
| [silent-sockets-delay-commands](silent-sockets-delay-commands.md) | A stranger's silent sockets delayed everybody's commands |
| [silent-target-outlasts-timeout](silent-target-outlasts-timeout.md) | A silent target outlasted `--timeout` |
| [silent-workers-transactions-last-longer](silent-workers-transactions-last-longer.md) | The transactions of a silent worker stay open for 40 s, where 20 were promised |
| [site-link-has-the-wrong-size](site-link-has-the-wrong-size.md) | Away from the site path, a link's size is not that of its text, and `cpio` copies it to another file |
| [size-watch-slows-a-commit](size-watch-slows-a-commit.md) | A mount kept asking for the size of a file whose commit was waiting for answers |
| [skewed-namenode-uses-up-scheduled-snapshots](skewed-namenode-uses-up-scheduled-snapshots.md) | A namenode with a wrong clock used up the scheduled snapshots |
| [skipped-list-is-counted-as-data-after-upgrade](skipped-list-is-counted-as-data-after-upgrade.md) | A job from before an upgrade read `_SKIPPED` as data |
| [slash-in-links-target-is-dropped](slash-in-links-target-is-dropped.md) | A link whose target ended in a slash led to a file |
| [slow-answer-shows-a-hole](slow-answer-shows-a-hole.md) | The reader of a removed file saw zeros, if the coordinator had been slow |
| [slow-appends-outlast-a-tests-wait](slow-appends-outlast-a-tests-wait.md) | Two tests waited for more compaction than slow appends bring about |
| [slow-batch-turns-other-users-away](slow-batch-turns-other-users-away.md) | One user's slow batch had others turned away |
| [slow-downloads-pass-the-gateways-memory-bound](slow-downloads-pass-the-gateways-memory-bound.md) | Stalled downloads passed the gateway's bound on memory |
| [slow-link-never-catches-up](slow-link-never-catches-up.md) | A namenode never fetches a batch that takes over 30 s to cross its link |
| [slow-namenode-is-admitted-while-idle](slow-namenode-is-admitted-while-idle.md) | A namenode whose disk was still slow was admitted again, and stalled writes for over a second |
| [slow-pipe-into-put-fills-worker](slow-pipe-into-put-fills-worker.md) | A task that piped single bytes into `pactfs put` made its worker hold gigabytes |
| [slow-put-blames-the-coordinator](slow-put-blames-the-coordinator.md) | A put that could not reach a datanode blamed the coordinator |
| [slow-read-has-no-second-try](slow-read-has-no-second-try.md) | A slow read failed at its first mishap, and fetched much of its data twice |
| [slow-reduces-fail-a-job-over-its-quota](slow-reduces-fail-a-job-over-its-quota.md) | A save that was only a precaution failed a job |
| [slow-thread-refuses-a-store](slow-thread-refuses-a-store.md) | A store to bytes that another had just appended was refused if a thread stalled for 10 ms |
| [small-blocks-fail-on-slow-link](small-blocks-fail-on-slow-link.md) | `put` always failed on a slow link if its blocks were small |
| [small-job-keeps-full-disks-from-shedding](small-job-keeps-full-disks-from-shedding.md) | A small job kept full disks from shedding snapshots |
| [snakemake-calls-a-committed-rule-failed](snakemake-calls-a-committed-rule-failed.md) | Snakemake called a rule failed that had committed |
| [snakemake-cannot-remove-an-unreadable-file](snakemake-cannot-remove-an-unreadable-file.md) | A Snakemake rule cannot remove a file that its submitter may not read |
| [snakemake-copy-loses-its-group](snakemake-copy-loses-its-group.md) | In a Snakemake rule, `cp -p` does not keep the group |
| [snakemake-copy-of-anothers-file-stays-theirs](snakemake-copy-of-anothers-file-stays-theirs.md) | In a Snakemake rule, a copy of another's file can stay theirs |
| [snakemake-copy-onto-a-hard-link-keeps-it-linked](snakemake-copy-onto-a-hard-link-keeps-it-linked.md) | A Snakemake rule's `cp -a` onto a hard link can leave it linked |
| [snakemake-copy-onto-a-linked-file-writes-into-a-backup](snakemake-copy-onto-a-linked-file-writes-into-a-backup.md) | A Snakemake rule's copy onto a hard link overwrites a backup |
| [snakemake-cp-a-overwrites-a-hard-linked-backup](snakemake-cp-a-overwrites-a-hard-linked-backup.md) | A Snakemake rule's `cp -a` overwrote a hard-linked backup |
| [snakemake-equal-appends-are-lost](snakemake-equal-appends-are-lost.md) | Snakemake jobs that appended the same line added it once |
| [snakemake-failed-update-undoes-others-writes](snakemake-failed-update-undoes-others-writes.md) | A failed Snakemake job undid others' writes |
| [snakemake-interrupt-leaves-a-job-that-commits](snakemake-interrupt-leaves-a-job-that-commits.md) | An interrupted Snakemake left a job that committed |
| [snakemake-job-is-refused-for-anothers-use-of-a-link](snakemake-job-is-refused-for-anothers-use-of-a-link.md) | A Snakemake job was refused for another's use of a hard link |
| [snakemake-moved-folder-loses-a-chmod](snakemake-moved-folder-loses-a-chmod.md) | A Snakemake rule's `chmod` in a moved folder was lost |
| [snakemake-moved-folder-splits-hard-links](snakemake-moved-folder-splits-hard-links.md) | A Snakemake rule's `mv` of a folder splits its hard links |
| [snakemake-other-link-shows-old-size](snakemake-other-link-shows-old-size.md) | In a Snakemake rule, a file's other hard link shows its old size and mode |
| [snakemake-overwrites-an-edit-that-kept-a-backup](snakemake-overwrites-an-edit-that-kept-a-backup.md) | A rule overwrote an edit that kept a backup |
| [snakemake-refuses-sound-rules-on-hard-links](snakemake-refuses-sound-rules-on-hard-links.md) | Snakemake refused sound rules on hard links |
| [snakemake-rename-onto-a-file-splits-hard-links](snakemake-rename-onto-a-file-splits-hard-links.md) | A Snakemake rule's `mv` onto a file can split hard links |
| [snakemake-renamed-copy-writes-into-the-backup](snakemake-renamed-copy-writes-into-the-backup.md) | A Snakemake rule's renamed copy overwrote a hard-linked backup |
| [snakemake-renamed-folder-hides-a-clash](snakemake-renamed-folder-hides-a-clash.md) | A rule that renamed a folder and then removed it destroyed what others had written there |
| [snakemake-rerun-overwrites-a-rival](snakemake-rerun-overwrites-a-rival.md) | A rule that was run again overwrote a rival's file |
| [snakemake-rotated-file-takes-anothers-group](snakemake-rotated-file-takes-anothers-group.md) | A file that a Snakemake rule renamed and changed took another's group |
| [snakemake-rule-changes-files-group](snakemake-rule-changes-files-group.md) | A Snakemake rule opened a private file to another group |
| [snakemake-rule-sees-one-link](snakemake-rule-sees-one-link.md) | In a Snakemake rule, every file seems to have one link |
| [snakemake-takes-a-failed-rules-folder-for-done](snakemake-takes-a-failed-rules-folder-for-done.md) | Snakemake took a failed rule's folder for done |
| [snakemake-touch-undoes-a-chmod-by-another-link](snakemake-touch-undoes-a-chmod-by-another-link.md) | A Snakemake rule's `touch` or `chmod` undoes its `chmod` by another hard link |
| [snakemake-undone-write-gives-old-bytes-by-another-link](snakemake-undone-write-gives-old-bytes-by-another-link.md) | A Snakemake rule that writes a file and puts it back reads old bytes by another link |
| [snakemake-write-by-a-removed-link-is-lost](snakemake-write-by-a-removed-link-is-lost.md) | A Snakemake rule's write by a hard link that it then removes is lost |
| [snapshot-forgets-ninth-way-to-file](snapshot-forgets-ninth-way-to-file.md) | A snapshot refused a file to some of those who had lost it with one tree |
| [snapshot-in-run-lacks-saved-data](snapshot-in-run-lacks-saved-data.md) | A snapshot made inside a transaction lacked what had been saved |
| [snapshot-keeps-a-file-removed-just-before](snapshot-keeps-a-file-removed-just-before.md) | A snapshot keeps the bytes of a file that was removed just before (open) |
| [snapshot-refuses-file-that-lost-a-link](snapshot-refuses-file-that-lost-a-link.md) | A snapshot refused colleagues a file that had lost a second link |
| [snapshot-refuses-tree-being-removed](snapshot-refuses-tree-being-removed.md) | A snapshot refused a tree that was being removed |
| [snapshot-shows-later-link-counts](snapshot-shows-later-link-counts.md) | A snapshot showed each file's present count of links |
| [snapshot-shows-later-times](snapshot-shows-later-times.md) | A snapshot showed each file's present time |
| [snapshot-that-holds-no-room-is-shed-first](snapshot-that-holds-no-room-is-shed-first.md) | A snapshot that held no room was shed first |
| [snapshots-are-shed-for-a-readers-bytes](snapshots-are-shed-for-a-readers-bytes.md) | Scheduled snapshots were shed for bytes that a reader kept |
| [snapshots-are-shed-for-compressed-bytes](snapshots-are-shed-for-compressed-bytes.md) | Scheduled snapshots were shed for bytes that compress to nothing |
| [snapshots-are-shed-for-no-gain](snapshots-are-shed-for-no-gain.md) | Scheduled snapshots were shed for bytes that another snapshot kept |
| [snapshots-fill-the-disks-past-a-quota](snapshots-fill-the-disks-past-a-quota.md) | One user could fill the disks past his quota, through snapshots |
| [snapshots-that-share-a-lost-block-are-not-named](snapshots-that-share-a-lost-block-are-not-named.md) | A restore did not name the snapshots that shared a lost block with a file |
| [snapshots-tree-of-patched-files-cannot-be-copied-back](snapshots-tree-of-patched-files-cannot-be-copied-back.md) | A snapshot's tree of patched files could not be copied back |
| [sort-of-long-keys-fails-on-its-sample](sort-of-long-keys-fails-on-its-sample.md) | A sort of long keys failed on its sample |
| [sound-link-through-a-machine-link-is-refused](sound-link-through-a-machine-link-is-refused.md) | A sound link through a link to a machine's folder fails its job (open) |
| [sound-resume-is-refused-or-stale](sound-resume-is-refused-or-stale.md) | A sound resume is refused, or its job is stale at once (open) |
| [spare-room-is-given-up-in-vain](spare-room-is-given-up-in-vain.md) | Namenodes gave up half of `spare-room`, and still could not vote |
| [spark-append-ignores-the-tables-group-and-copies](spark-append-ignores-the-tables-group-and-copies.md) | Files that Spark appended lacked their table's group and copies |
| [spark-append-needs-twice-its-quota](spark-append-needs-twice-its-quota.md) | A Spark append needed twice its quota |
| [spark-append-shows-a-closed-tables-rows-to-others](spark-append-shows-a-closed-tables-rows-to-others.md) | Spark staged a closed table's rows in the open |
| [spark-append-to-a-partition-passes-the-transactions-limit](spark-append-to-a-partition-passes-the-transactions-limit.md) | A Spark append to a partition with its own settings reached the transaction's limit early |
| [spark-cached-query-misses-an-insert](spark-cached-query-misses-an-insert.md) | A cached Spark query misses a confirmed insert |
| [spark-cached-table-is-empty-after-overwrite](spark-cached-table-is-empty-after-overwrite.md) | A cached Spark table was empty after `saveAsTable` |
| [spark-cannot-write-a-hive-text-table](spark-cannot-write-a-hive-text-table.md) | Spark could not write a Hive table of text |
| [spark-commit-drops-a-tasks-file](spark-commit-drops-a-tasks-file.md) | A Spark commit replaced one of its own files |
| [spark-confirms-a-write-after-its-mount-has-died](spark-confirms-a-write-after-its-mount-has-died.md) | Spark wrote to the local disk once its mount had died |
| [spark-cuts-a-replaced-file-at-its-old-length](spark-cuts-a-replaced-file-at-its-old-length.md) | Spark cuts a replaced file at its old length |
| [spark-drop-hides-a-table-that-it-may-not-remove](spark-drop-hides-a-table-that-it-may-not-remove.md) | `DROP TABLE` hid a table that its user could not remove |
| [spark-failed-save-as-table-loses-table](spark-failed-save-as-table-loses-table.md) | A failed `saveAsTable` lost the old table |
| [spark-files-ignore-their-partitions-group](spark-files-ignore-their-partitions-group.md) | Spark's files ignored their partition's own group |
| [spark-files-miss-their-partitions-default-acl](spark-files-miss-their-partitions-default-acl.md) | Spark's files missed their partition's default ACL |
| [spark-filtered-query-sees-half-an-insert](spark-filtered-query-sees-half-an-insert.md) | A Spark query with a filter on a partition saw half of an INSERT |
| [spark-insert-fails-after-its-commit](spark-insert-fails-after-its-commit.md) | A Spark insert commits and then fails, beside a dead driver's notice |
| [spark-insert-that-reports-failure-has-committed](spark-insert-that-reports-failure-has-committed.md) | An insert that reported failure had committed |
| [spark-insert-waits-for-its-own-notice](spark-insert-waits-for-its-own-notice.md) | Spark's insert of a new partition waited a minute for its own notice |
| [spark-inserts-wait-for-each-other](spark-inserts-wait-for-each-other.md) | Two Spark drivers that have cached a table wait for each other |
| [spark-multi-insert-leaves-no-notice](spark-multi-insert-leaves-no-notice.md) | A Spark statement of several inserts left no notice |
| [spark-on-max-age-reads-half-a-commit](spark-on-max-age-reads-half-a-commit.md) | Spark reads half a commit on a mount with --max-age |
| [spark-on-max-age-waits-for-its-own-notice](spark-on-max-age-waits-for-its-own-notice.md) | Spark waited for a notice that only its mount remembered |
| [spark-overwrite-drops-its-own-new-partition](spark-overwrite-drops-its-own-new-partition.md) | `saveAsTable` removed a partition that it had just written |
| [spark-overwrite-of-a-linked-table-loses-a-partition](spark-overwrite-of-a-linked-table-loses-a-partition.md) | A Spark overwrite of a table at a link lost a partition |
| [spark-overwrite-of-a-partition-keeps-its-old-rows](spark-overwrite-of-a-partition-keeps-its-old-rows.md) | An overwrite of a partition kept its old rows |
| [spark-overwrite-opens-a-closed-table](spark-overwrite-opens-a-closed-table.md) | An overwrite of a table opens a closed partition (open) |
| [spark-overwrite-removes-a-links-target](spark-overwrite-removes-a-links-target.md) | A Spark overwrite removed what a link led to |
| [spark-overwrites-of-new-partition-add-up](spark-overwrites-of-new-partition-add-up.md) | Two overwrites of a new partition added up |
| [spark-pattern-reads-an-overwritten-table-as-empty](spark-pattern-reads-an-overwritten-table-as-empty.md) | A Spark pattern read an overwritten table as empty |
| [spark-query-beside-save-as-table-gets-part-of-it](spark-query-beside-save-as-table-gets-part-of-it.md) | A Spark query beside `saveAsTable` gets part of the new table |
| [spark-query-sees-half-an-append-while-its-session-inserts](spark-query-sees-half-an-append-while-its-session-inserts.md) | A query saw half an append while its session inserted |
| [spark-rdd-cuts-a-replaced-file](spark-rdd-cuts-a-replaced-file.md) | An RDD cuts a replaced file at its old length (open) |
| [spark-reader-counts-half-an-append](spark-reader-counts-half-an-append.md) | A Spark reader counted half an append |
| [spark-reader-misses-new-partitions](spark-reader-misses-new-partitions.md) | A Spark reader can miss the partitions that a commit added |
| [spark-reads-part-of-a-table](spark-reads-part-of-a-table.md) | Spark used its own code through a link or a bind mount |
| [spark-refresh-leaves-a-cached-table-old](spark-refresh-leaves-a-cached-table-old.md) | A refresh leaves a cached table old (open) |
| [spark-relative-path-makes-a-dynamic-overwrite-static](spark-relative-path-makes-a-dynamic-overwrite-static.md) | A relative path made a dynamic `saveAsTable` remove other partitions |
| [spark-repair-makes-a-table-unusable](spark-repair-makes-a-table-unusable.md) | `MSCK REPAIR TABLE` made a table unusable |
| [spark-save-as-table-that-the-catalog-refuses-loses-the-table](spark-save-as-table-that-the-catalog-refuses-loses-the-table.md) | `saveAsTable` hid its commit if the catalog then refused the new table |
| [spark-scans-disagree-about-an-insert](spark-scans-disagree-about-an-insert.md) | Two scans of one Spark query disagree about an insert |
| [spark-table-is-empty-when-an-executors-mount-dies](spark-table-is-empty-when-an-executors-mount-dies.md) | Spark took a table for empty when an executor's mount had died |
| [spark-test-clears-a-cache-under-its-reader](spark-test-clears-a-cache-under-its-reader.md) | A Spark test let a writer clear the cache under a slow reader |
| [spark-truncate-keeps-a-partitioned-tables-rows](spark-truncate-keeps-a-partitioned-tables-rows.md) | `TRUNCATE TABLE` kept a partitioned table's rows |
| [spent-allowance-bars-removals](spent-allowance-bars-removals.md) | On full namenodes a user who had kept trying could not remove his own files |
| [splice-to-stdout-freezes-worker](splice-to-stdout-freezes-worker.md) | A task that spliced from a quiet socket to its stdout stopped its worker for everybody |
| [sqlite-bulk-load-over-quota-ruins-the-database](sqlite-bulk-load-over-quota-ruins-the-database.md) | A load that synced nothing and met a quota ruined its SQLite database |
| [sqlite-overwrites-a-transactions-row](sqlite-overwrites-a-transactions-row.md) | SQLite overwrote a row that a transaction had committed |
| [sqlite-wal-confirms-a-refused-commit](sqlite-wal-confirms-a-refused-commit.md) | SQLite in WAL mode confirmed a commit that a quota had refused |
| [sqlite-wal-on-two-mounts-loses-committed-rows](sqlite-wal-on-two-mounts-loses-committed-rows.md) | SQLite in WAL mode lost rows on two mounts |
| [srun-advises-to-drop-the-flag-that-guards-a-loop](srun-advises-to-drop-the-flag-that-guards-a-loop.md) | `srun` advised dropping the flag that guards a loop |
| [srun-exits-0-though-its-output-file-is-lost](srun-exits-0-though-its-output-file-is-lost.md) | `srun` exited 0 though its output file was lost |
| [srun-export-differs-from-slurms](srun-export-differs-from-slurms.md) | `srun` gave a step other variables than Slurm does |
| [srun-misses-a-program-in-its-folder](srun-misses-a-program-in-its-folder.md) | `srun` did not find a program in its folder |
| [srun-panics-in-a-namespace](srun-panics-in-a-namespace.md) | `srun` panicked within a namespace of processes |
| [stale-declare-lost-loses-commits](stale-declare-lost-loses-commits.md) | A declaration that had ended still let a namenode go on from its old log |
| [stall-tripled](stall-tripled.md) | The troubled night at full size stalls for 1 s (open) |
| [standing-connections-unbounded](standing-connections-unbounded.md) | Workers' standing connections could swamp a machine with many disks |
| [starved-client-gives-up](starved-client-gives-up.md) | A client with no processor time gave up on a healthy coordinator |
| [starved-mount-shows-zeros-in-a-growing-file](starved-mount-shows-zeros-in-a-growing-file.md) | On an overloaded machine, a mapping of a file that another mount appends to can show zeros or lack a commit |
| [stat-on-a-mount-shows-half-a-commit](stat-on-a-mount-shows-half-a-commit.md) | A `stat` shows one commit's mode with another's size (open) |
| [status-says-writable-while-writes-fail](status-says-writable-while-writes-fail.md) | `status` showed nothing amiss while every `put` was refused |
| [status-vouches-for-target-with-no-point](status-vouches-for-target-with-no-point.md) | `status` called a target with no point seconds behind |
| [step-empties-its-jobs-log](step-empties-its-jobs-log.md) | A step emptied its job's log |
| [step-exits-0-though-its-file-command-was-refused](step-exits-0-though-its-file-command-was-refused.md) | A step exits 0 though its file command was refused (open) |
| [step-exits-0-though-its-write-was-refused](step-exits-0-though-its-write-was-refused.md) | A step exited 0 though its write was refused |
| [step-from-a-login-node-ignores-flags](step-from-a-login-node-ignores-flags.md) | A step from a login node ignored flags |
| [step-gets-a-groups-signal-twice](step-gets-a-groups-signal-twice.md) | A step got a group's signal twice |
| [step-has-the-variables-that-its-caller-has-unset](step-has-the-variables-that-its-caller-has-unset.md) | A step had the variables that its caller had unset |
| [step-ignores-open-mode-append](step-ignores-open-mode-append.md) | A step ignored `--open-mode=append` |
| [step-refuses-flags-that-ask-for-nothing](step-refuses-flags-that-ask-for-nothing.md) | A step refuses flags that ask for nothing (open) |
| [step-runs-another-program-or-gets-an-old-value](step-runs-another-program-or-gets-an-old-value.md) | A step ran the wrong program, or got an outer job's value |
| [step-under-timeout-misses-its-groups-signal](step-under-timeout-misses-its-groups-signal.md) | A step under `timeout` missed its group's signal |
| [steps-from-a-login-node-overwrite-one-output](steps-from-a-login-node-overwrite-one-output.md) | Steps from a login node overwrote one output file |
| [steps-overwrite-each-others-output](steps-overwrite-each-others-output.md) | Steps overwrote each other's output |
| [steps-results-in-tmp-are-cleaned-away](steps-results-in-tmp-are-cleaned-away.md) | The results of a step that worked in `/tmp` were cleaned away |
| [stolen-datanode-splits-copies](stolen-datanode-splits-copies.md) | With a datanode's file and a user's key, one can store copies that differ (open) |
| [stolen-key-cannot-be-shut-out](stolen-key-cannot-be-shut-out.md) | A leaver's or a stolen key could not be shut out |
| [stopped-export-holds-up-all-exports-below](stopped-export-holds-up-all-exports-below.md) | A stopped export held up all exports below its folder |
| [stopped-mount-waits-for-each-file](stopped-mount-waits-for-each-file.md) | A mount that was stopped in an outage took a timeout for each file with writes |
| [stopping-mount-commits-part-of-an-append](stopping-mount-commits-part-of-an-append.md) | A mount that was stopping committed part of an append |
| [stopping-mount-confirms-unlocks-and-loses-their-stores](stopping-mount-confirms-unlocks-and-loses-their-stores.md) | A mount that was stopping confirmed unlocks and lost their stores |
| [store-at-the-old-end-is-refused](store-at-the-old-end-is-refused.md) | A store to a file's last page can be lost beside a displaced append (open) |
| [store-beside-a-lock-is-lost-in-silence](store-beside-a-lock-is-lost-in-silence.md) | A store with no lock is lost in silence beside a program that locks (open) |
| [store-of-an-outdated-byte-is-lost](store-of-an-outdated-byte-is-lost.md) | A store of the value that a stale page already holds was lost |
| [store-undoes-commands-truncation](store-undoes-commands-truncation.md) | Under `run --mount`, a mapping's stores can undo a command's truncation |
| [stores-undo-later-utime](stores-undo-later-utime.md) | A store through a mapping can replace a time that was set after it |
| [strangers-cancel-called-unknown](strangers-cancel-called-unknown.md) | Cancelling another's job could exit 3, though it was refused |
| [submitted-jobs-use-up-reserve](submitted-jobs-use-up-reserve.md) | Jobs that had already been submitted could use up the namenodes' reserve |
| [submitter-undoes-administrators-cancel](submitter-undoes-administrators-cancel.md) | A submitter could undo an administrator's cancellation while no scheduler ran |
| [suspended-reader-keeps-removed-files-space](suspended-reader-keeps-removed-files-space.md) | A suspended reader kept a removed file's space |
| [swapped-link-gives-estale-with-max-age](swapped-link-gives-estale-with-max-age.md) | With `--max-age`, a link that another client replaces gives `ESTALE` |
| [swapped-namenode-files-pass-wait-safe](swapped-namenode-files-pass-wait-safe.md) | A namenode whose files were swapped for copies, or cut short, while it ran passed `wait-safe` |
| [sync-during-an-outage-takes-everybodys-groups](sync-during-an-outage-takes-everybodys-groups.md) | `user sync` took everybody's groups during an outage |
| [sync-fails-for-good-on-a-large-group](sync-fails-for-good-on-a-large-group.md) | One large group stopped `user sync` for good |
| [sync-needs-force-for-ever](sync-needs-force-for-ever.md) | `user sync` needed `--force` for ever once a primary group was gone |
| [sync-opens-new-files-to-everybody-for-a-group-with-a-space](sync-opens-new-files-to-everybody-for-a-group-with-a-space.md) | `user sync` made everybody's group a user's first |
| [tail-stops-for-good-after-two-mounts-append](tail-stops-for-good-after-two-mounts-append.md) | `tail -F` stopped for good after two mounts had appended |
| [taking-a-minute-off-a-time-limit-lifts-it](taking-a-minute-off-a-time-limit-lifts-it.md) | Taking a minute off a time limit lifted it |
| [tar-of-data-stores-the-workers-path](tar-of-data-stores-the-workers-path.md) | `tar` of `data` stored links to a folder on the worker |
| [target-on-own-gateway-counts-as-a-backup](target-on-own-gateway-counts-as-a-backup.md) | A bucket on the cluster's own gateway counted as a backup |
| [target-on-own-mount-counts-as-a-backup](target-on-own-mount-counts-as-a-backup.md) | A target on the cluster's own mount counted as a backup |
| [target-whose-name-begins-anothers-takes-its-record](target-whose-name-begins-anothers-takes-its-record.md) | A target whose name begins another's took its record |
| [task-accounts-are-used-up](task-accounts-are-used-up.md) | A cluster that was made afresh ran out of task accounts |
| [task-changes-another-jobs-part](task-changes-another-jobs-part.md) | A task could change another running job's part by `chmod`, or by a hard link that was made earlier |
| [task-freezes-its-worker](task-freezes-its-worker.md) | A task could freeze its worker by passing it sockets |
| [task-gets-zeros-for-a-shipped-file](task-gets-zeros-for-a-shipped-file.md) | A task got zeros for a shipped file, and its job published |
| [task-gives-up-beside-a-lone-coordinator](task-gives-up-beside-a-lone-coordinator.md) | A task gave up its commit while the coordinator was left alone |
| [task-is-blamed-for-a-write-that-its-disk-lost](task-is-blamed-for-a-write-that-its-disk-lost.md) | A task was blamed for a write that its disk lost |
| [task-leaves-shared-memory](task-leaves-shared-memory.md) | What a task left in `/dev/shm` outlived its job |
| [task-outlives-its-timeout](task-outlives-its-timeout.md) | A task that kept waking itself and forking was never killed |
| [task-runs-on-after-leaving-a-group](task-runs-on-after-leaving-a-group.md) | A task runs on after its user has left a group (open) |
| [task-sees-others-commands](task-sees-others-commands.md) | A task could read other users' commands in `/proc` |
| [task-takes-another-jobs-parts](task-takes-another-jobs-parts.md) | A job published without a part that another job's task had removed |
| [task-that-reads-its-own-file-waits-only-30-s](task-that-reads-its-own-file-waits-only-30-s.md) | A task that read back its own file waited only 30 s for its holders |
| [tasks-first-appends-conflict](tasks-first-appends-conflict.md) | A task that appends to a missing file can lose a conflict (open) |
| [tasks-together-fill-worker](tasks-together-fill-worker.md) | Nothing bounded what all of a worker's tasks together could make it hold |
| [test-for-folder-counts-as-listing](test-for-folder-counts-as-listing.md) | Testing for a folder before making it counts as listing it |
| [test-walks-a-folder-that-changes](test-walks-a-folder-that-changes.md) | A test measured a datanode's folder while a file in it was renamed |
| [tests-of-runs-need-a-roomy-disk](tests-of-runs-need-a-roomy-disk.md) | Two tests of shelved runs failed on a machine whose disk was nearly full |
| [text-appender-cannot-seek-in-a-transaction](text-appender-cannot-seek-in-a-transaction.md) | A text appender could not seek in a transaction |
| [third-fragment-waits-in-a-rack](third-fragment-waits-in-a-rack.md) | While a block is coded on uneven racks, one rack gets three fragments (open) |
| [third-job-of-chain-turns-up-to-date-again](third-job-of-chain-turns-up-to-date-again.md) | The last job of a chain was up to date again once the first had been run again |
| [thread-pools-job-is-refused-after-its-own-block](thread-pools-job-is-refused-after-its-own-block.md) | A job in a `ThreadPool` was refused after its own block failed |
| [three-rotten-copies-lose-a-good-chunk](three-rotten-copies-lose-a-good-chunk.md) | With all three copies of a block damaged, repair deleted the only good instance of a chunk |
| [tidying-kept-tree-changes-snapshot](tidying-kept-tree-changes-snapshot.md) | Removing part of a kept tree gave a closed file away in a snapshot, and refused an open one |
| [tidying-removes-others-folders](tidying-removes-others-folders.md) | Removing an account's leftovers also removed other people's folders |
| [tight-member-fills-its-disk-with-its-log](tight-member-fills-its-disk-with-its-log.md) | A namenode that rejoined on a tight disk filled it with its own log, for good |
| [tight-namenode-fills-its-disk-as-it-starts](tight-namenode-fills-its-disk-as-it-starts.md) | A namenode with little room can fill its disk as it starts, and stay out (open) |
| [tight-namenode-repeats-checkpoints](tight-namenode-repeats-checkpoints.md) | A namenode with almost no room took one checkpoint after another while a heavy load lasted |
| [tight-namenode-stays-out](tight-namenode-stays-out.md) | Large commits fill a namenode that has little room, and it stays out |
| [tight-namenode-takes-needless-checkpoints](tight-namenode-takes-needless-checkpoints.md) | A namenode on a tight disk took a checkpoint for a backlog that it had room for |
| [tight-namenode-waits-for-timed-flushes](tight-namenode-waits-for-timed-flushes.md) | A namenode on a tight disk caught up more slowly than the others committed |
| [tightened-root-refuses-every-restore](tightened-root-refuses-every-restore.md) | A root that had lost its sticky bit barred every restore |
| [too-many-writes-are-called-an-outage](too-many-writes-are-called-an-outage.md) | Too many writes were called an outage |
| [torn-copy-taken-for-whole](torn-copy-taken-for-whole.md) | After a power cut, a torn copy that was made to keep its CRC is taken for whole (open) |
| [tracking-of-late-work-harms-sound-programs](tracking-of-late-work-harms-sound-programs.md) | Keeping track of a block's late work slowed or stopped sound programs |
| [trailing-slash-replaces-file](trailing-slash-replaces-file.md) | Two moves to `/done/` destroyed the first file |
| [transaction-commits-an-appends-wrong-position](transaction-commits-an-appends-wrong-position.md) | A transaction can commit a wrong position of an append |
| [transaction-refuses-its-own-appender](transaction-refuses-its-own-appender.md) | A transaction refused its own appender |
| [transactions-stat-misses-its-own-append](transactions-stat-misses-its-own-append.md) | A transaction's `stat` left out its own appends |
| [transactions-writes-have-early-times](transactions-writes-have-early-times.md) | What a mounted transaction writes has times from before its commit |
| [trial-file-outlives-power-cut](trial-file-outlives-power-cut.md) | A datanode that had been sick kept 1 MiB of its disk for good after a power cut |
| [truncating-reader-gets-estale](truncating-reader-gets-estale.md) | A descriptor opened with `O_RDWR` and `O_TRUNC` could not read after another mount's rename |
| [truncations-scan-without-bound](truncations-scan-without-bound.md) | One commit's truncations could keep the sequencer for as long as their user liked |
| [twice-moved-file-hides-anothers-change](twice-moved-file-hides-anothers-change.md) | A job that had read two versions of a file was called up to date, because its tasks moved it before and after the change |
| [twin-metadata-backups-delete-their-own-file](twin-metadata-backups-delete-their-own-file.md) | Two backups of the metadata that begin in one millisecond can leave no file |
| [two-datanodes-shut-a-user-out](two-datanodes-shut-a-user-out.md) | During a rollback, two datanodes can shut a user out |
| [two-local-clusters-take-one-port](two-local-clusters-take-one-port.md) | Two local clusters that were made at the same moment took the same ports |
| [two-removals-wait-for-each-others-leases](two-removals-wait-for-each-others-leases.md) | Two mounts that removed names of files which they had stored to waited 20 s for each other |
| [two-s3-servers-share-one-alert](two-s3-servers-share-one-alert.md) | Two targets with one address shared one alert |
| [two-users-fill-the-disks](two-users-fill-the-disks.md) | Two users together can fill the disks past their quotas (open) |
| [two-workers-share-an-account](two-workers-share-an-account.md) | Two workers on one machine gave two users the same account |
| [txn-list-hides-running-put](txn-list-hides-running-put.md) | `txn list` did not show a `put` that was under way |
| [unanswered-cancellation-ends-next-job](unanswered-cancellation-ends-next-job.md) | A `job cancel` that gave up on the schedulers could end a second job |
| [unanswered-metadata-backup-displaces-a-real-one](unanswered-metadata-backup-displaces-a-real-one.md) | A backup of the metadata that got no answer counts among the newest, and frees a real one |
| [unbuffered-appender-finds-the-end-at-zero](unbuffered-appender-finds-the-end-at-zero.md) | In a transaction, an unbuffered Python appender finds its file's end at 0 |
| [unclosed-file-is-lost-unheard-at-os-exit](unclosed-file-is-lost-unheard-at-os-exit.md) | A file that is never closed is lost unheard at `os._exit` (open) |
| [undecided-commit-is-cut-after-restores](undecided-commit-is-cut-after-restores.md) | A namenode cut the last copy of its last commits, if the others were restored from backups that lack only those |
| [unended-transaction-swallows-later-writes](unended-transaction-swallows-later-writes.md) | An fsspec transaction that is never ended swallows later writes (open) |
| [unequal-namenode-disks-stop-all-commits](unequal-namenode-disks-stop-all-commits.md) | With disks of unequal size, a user could fill two namenodes, and then nothing committed |
| [uneven-machines-cannot-code](uneven-machines-cannot-code.md) | Fifteen datanodes on twelve machines leave blocks uncoded (open) |
| [unfinished-uploads-bar-large-writes](unfinished-uploads-bar-large-writes.md) | One user's unfinished uploads barred everybody's large blocks |
| [unknown-sessions-stall-all-commits](unknown-sessions-stall-all-commits.md) | Requests about a session that does not exist stalled everybody's commits |
| [unlistable-link-loses-replaced-file](unlistable-link-loses-replaced-file.md) | Replacing an output destroyed a file that was linked to from a folder that could not be listed |
| [unlock-at-one-gibibyte-hides-a-failed-commit](unlock-at-one-gibibyte-hides-a-failed-commit.md) | An unlock at 1 GiB hid a failed commit |
| [unlock-hides-writes-to-a-replaced-file](unlock-hides-writes-to-a-replaced-file.md) | An unlock succeeded though writes to a replaced file were lost |
| [unlocked-writers-overwrite](unlocked-writers-overwrite.md) | Two mounts that update a file with no lock overwrite each other (open) |
| [unpaid-steps-hold-the-coordinator](unpaid-steps-hold-the-coordinator.md) | Steps that paid nothing for their work held the coordinator's shared threads |
| [unprinted-answer-exits-0](unprinted-answer-exits-0.md) | A command whose answer went nowhere exited 0 |
| [unprivileged-worker-shows-commands](unprivileged-worker-shows-commands.md) | A worker that may not mount let tasks see other users' commands |
| [unreachable-scheduler-keeps-lease](unreachable-scheduler-keeps-lease.md) | A scheduler that nobody could call kept its lease |
| [unreported-change-exits-1](unreported-change-exits-1.md) | A command exited 1 after its change, if it could not print |
| [unsynced-store-mixes-with-later-write](unsynced-store-mixes-with-later-write.md) | A store that was not yet synced was mixed with another's later write |
| [untouched-chain-is-stale-at-once](untouched-chain-is-stale-at-once.md) | A chain was stale as soon as it had published, if its first job had made the project's folder on a mount |
| [unwritten-file-leaves-fate](unwritten-file-leaves-fate.md) | A file that one transaction made, linked and removed left a row behind |
| [unwritten-python-file-counts-as-lost](unwritten-python-file-counts-as-lost.md) | A Python file that was never written counts as lost (open) |
| [up-to-date-ignores-listings-and-transaction](up-to-date-ignores-listings-and-transaction.md) | A job was called up to date though what its tasks had listed, missed or read in their transactions had changed |
| [upgrade-leaves-kept-files-behind](upgrade-leaves-kept-files-behind.md) | `get -r /` left out what failed jobs had kept |
| [upgrade-refuses-a-program-that-read-again](upgrade-refuses-a-program-that-read-again.md) | After making its lock exclusive, a program cannot overwrite new bytes that it has read |
| [upgrade-test-takes-the-schedulers-transaction](upgrade-test-takes-the-schedulers-transaction.md) | A test of upgrades looked at the scheduler's transaction, and not its own |
| [upgraded-lock-fails-after-appends](upgraded-lock-fails-after-appends.md) | An appender could not convert its shared `flock` |
| [user-exhausts-a-node](user-exhausts-a-node.md) | Users can exhaust a small node's memory for connections (open) |
| [user-floods-the-audit-log](user-floods-the-audit-log.md) | Any user could push everybody's records out of the audit log |
| [valid-gzip-called-damaged](valid-gzip-called-damaged.md) | A sound gzip file was called damaged if it began as BGZF |
| [variable-for-cores-beats-sruns-flag](variable-for-cores-beats-sruns-flag.md) | From a login node, `SRUN_CPUS_PER_TASK` beat `-c` |
| [verified-point-is-too-large-to-restore](verified-point-is-too-large-to-restore.md) | A sound point was too large to restore |
| [verify-calls-a-missing-bucket-damage](verify-calls-a-missing-bucket-damage.md) | `verify` took a missing bucket for damage |
| [view-change-waits-for-a-slow-namenode](view-change-waits-for-a-slow-namenode.md) | Writes wait 30 s for a namenode behind a slow link, though two sound ones are up (open) |
| [visitor-that-only-queries-fails-an-atomic-script](visitor-that-only-queries-fails-an-atomic-script.md) | A visitor that only queries a database fails an atomic script (open) |
| [wait-for-memory-uses-up-commits-timeout](wait-for-memory-uses-up-commits-timeout.md) | A commit's wait for memory used up its timeout |
| [wait-safe-misses-paused-writers-block](wait-safe-misses-paused-writers-block.md) | `wait-safe` and `drain` missed the block of a paused writer |
| [wait-safe-passes-draining-machine](wait-safe-passes-draining-machine.md) | `wait-safe` passed a block whose only machine was being drained |
| [wait-safe-passes-half-repaired-block](wait-safe-passes-half-repaired-block.md) | `wait-safe` passed a block that had regained only one of the copies that it lacked |
| [wait-safe-passes-open-block-on-one-machine](wait-safe-passes-open-block-on-one-machine.md) | `wait-safe` passed an open transaction's block on one machine, if the others were full |
| [wait-safe-passes-with-blocks-on-one-machine](wait-safe-passes-with-blocks-on-one-machine.md) | Blocks that were written during a restart stayed on one machine, and `wait-safe` passed |
| [wait-safe-passes-with-dead-disk](wait-safe-passes-with-dead-disk.md) | `wait-safe` passed over a datanode whose disk was dead |
| [wait-silent-about-stale-job](wait-silent-about-stale-job.md) | After a refused submission, `job wait` reported yesterday's job as if it were today's |
| [waiting-backup-misses-a-restore](waiting-backup-misses-a-restore.md) | A backup that waited for its target missed a restore of the metadata |
| [waiting-block-has-no-time-left](waiting-block-has-no-time-left.md) | A block that had waited long for its turn failed without being tried |
| [waiting-move-stalls-its-mount](waiting-move-stalls-its-mount.md) | A move that waited for a count held up its whole mount |
| [waiting-open-loses-its-place](waiting-open-loses-its-place.md) | An open that waited for a lease lost its place every second |
| [waiting-requests-fill-the-coordinator](waiting-requests-fill-the-coordinator.md) | Requests that waited took ten times the memory that they were charged for |
| [wal-database-made-again-is-refused](wal-database-made-again-is-refused.md) | A WAL database that was made again was refused |
| [wal-reader-answers-from-the-past-after-a-pause](wal-reader-answers-from-the-past-after-a-pause.md) | A WAL connection answered from the past after a pause |
| [whole-restore-leaves-a-closed-root-open](whole-restore-leaves-a-closed-root-open.md) | Restoring everything left a closed root open |
| [why-discloses-replaced-input](why-discloses-replaced-input.md) | `why` disclosed a line of a private input |
| [why-names-overwritten-job](why-names-overwritten-job.md) | `why` named a job whose bytes another job had replaced |
| [wide-flood-hides-its-users-own-read](wide-flood-hides-its-users-own-read.md) | A user can push the line of his own read out of the audit log (open) |
| [wide-root-is-too-large-to-restore](wide-root-is-too-large-to-restore.md) | A point with very many names in `/` cannot be restored to `/` (open) |
| [wide-tree-fills-the-scheduler](wide-tree-fills-the-scheduler.md) | Checking a tree kept the whole path of every folder that was still to be listed |
| [wiped-promise-passes-wait-safe](wiped-promise-passes-wait-safe.md) | `wait-safe` passed though a running namenode's promise had been wiped |
| [work-commits-zeros-that-a-third-disk-lost](work-commits-zeros-that-a-third-disk-lost.md) | Work commits zeros that a third disk gave it (open) |
| [worker-holds-blocks-after-its-warrant](worker-holds-blocks-after-its-warrant.md) | After a failover, a worker could keep an ended job's transactions open |
| [worker-stores-blocks-without-a-warrant](worker-stores-blocks-without-a-warrant.md) | A worker's key could store blocks in a former submitter's name |
| [worker-with-many-runs-never-enrols](worker-with-many-runs-never-enrols.md) | A worker that held very many runs could never enrol again |
| [workers-lock-the-backup-out-of-its-target](workers-lock-the-backup-out-of-its-target.md) | The workers' tasks locked a backup out of its own target |
| [wrappers-failed-transaction-swallows-later-writes](wrappers-failed-transaction-swallows-later-writes.md) | A failed `@contextmanager` around `start_transaction` swallowed later writes |
| [wrappers-transaction-is-not-atomic](wrappers-transaction-is-not-atomic.md) | A failed transaction of a cache or of `DirFileSystem` committed |
| [writable-descriptor-stays-stale](writable-descriptor-stays-stale.md) | A writable descriptor stayed stale after a read beside another's lock |
| [write-at-end-overwrites-append](write-at-end-overwrites-append.md) | A write at the end of a file overwrote a confirmed append |
| [write-at-the-end-overwrites-an-append-after-a-read](write-at-the-end-overwrites-an-append-after-a-read.md) | A write at the old end overwrote an append, after a read |
| [write-past-a-quota-that-the-mount-has-not-seen-exits-0](write-past-a-quota-that-the-mount-has-not-seen-exits-0.md) | A write past a quota that the mount has not seen exits 0 (open) |
| [writer-does-not-follow-moved-folder](writer-does-not-follow-moved-folder.md) | A writer lost its writes when another client moved its folder |
| [writer-loses-twice-moved-folder](writer-loses-twice-moved-folder.md) | A writer lost its writes when its folder moved twice in quick succession |
| [writer-misses-own-writes-after-a-vanished-file](writer-misses-own-writes-after-a-vanished-file.md) | A writer missed its own appends after another file had vanished |
| [writer-of-stripes-cannot-rewrite-its-own](writer-of-stripes-cannot-rewrite-its-own.md) | A writer of stripes could not rewrite its own |
| [writer-waits-for-slow-link](writer-waits-for-slow-link.md) | A writer waited for a slow link though a fast datanode had come back |
| [writes-from-before-a-pause-commit-after-the-lock](writes-from-before-a-pause-commit-after-the-lock.md) | Writes from before a pause can commit after their lock file has passed on |
| [writes-stall-for-seconds](writes-stall-for-seconds.md) | Writes stall for over 2 s on a very large, overloaded cluster (open) |
| [writes-through-fsspec-caches](writes-through-fsspec-caches.md) | fsspec's caches lost writes, and kept aborted ones |
| [writev-append-is-torn](writev-append-is-torn.md) | A `writev` of over 256 parts can be torn by another append |
| [written-name-becomes-link](written-name-becomes-link.md) | A job stayed up to date though a name that it wrote to had become a link to a file that it read |
| [wrong-disk-for-a-moment-leaves-a-point-without-packs](wrong-disk-for-a-moment-leaves-a-point-without-packs.md) | Another disk at the target's path left a point without its packs |
| [wrong-hash-of-a-deletion-is-an-internal-error](wrong-hash-of-a-deletion-is-an-internal-error.md) | A deletion whose body had the wrong hash got `InternalError` |
| [young-namenode-folder-is-misread](young-namenode-folder-is-misread.md) | A young namenode folder of the last format was accepted, and misread |
| [zarr-writes-outlive-abort](zarr-writes-outlive-abort.md) | Part of a zarr array was committed after its transaction had aborted |
| [zip-filesystem-never-saves](zip-filesystem-never-saves.md) | Closing fsspec's zip filesystem did not save its archive |
| [zip-on-cache-or-by-url-is-lost](zip-on-cache-or-by-url-is-lost.md) | A zip archive on a cache, or one that a URL named, was not saved when it was closed |
