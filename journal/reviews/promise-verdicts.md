# Earlier verdicts on the promises

[The list of promises](../../docs/internals/promise-list.md) was drawn up by an independent review of the documents at `e9bd3a6`. A second independent reading added X1 to X11.
Q1 to Q7 and U1 to U6 came with the features of 0.2.0. The list now gives only the present verdicts. This is what it said before.

## Changes of wording

- Y4 and Y6 could not be kept, and now give rules that can. [python-without-guesses](../python-without-guesses.md) has the old wording.
- O14 said that another version's program and another format's folder are refused. Rolling upgrades need neighbouring formats to work together.

## What the verdicts rested on

**At `e9bd3a6`** the verdicts rest on 53 minutes of recorded faults under `outside`, and on reproductions. BROKEN names one or more that were each run and
seen to fail, and not every reproduction that bears on the promise. Most of those promises held under random faults, and take the reproduction's own steps to break.
"Held" means that the promise was exercised and no breach was seen. "Not checked" leaves out what `faults/` may have shown.

**The verdicts for 0.1.0** rest on runs of `654ad15`: 18 minutes of `verify/faults/run`, the simulator, the probes and all the reproductions. `outside` last finished a run of ten minutes on the earlier `61f773d`.
Half an hour of each recorder then held on `654ad15`. Fixes to the mount, to fsspec's caches and to publication came later still. On the release itself, `abba8b6`, the fault check held for half an hour, and `outside` broke M6 once. [The journal](../runs/promise-checks.md) has those runs.
Of the 111, 25 are broken and 86 held, some only in part. Of the 11 that were added, 1 is broken. "Held" means only that the checks in brackets saw no breach, as far as the list's fourth column says that they reach.
Independent testers were finding new bugs to the end, most of them against promises that held under random faults, so expect more.
Where `outside` is not among the checks, `faults/outside` has no verdict of that name. `probe` is a scripted check in that folder. Eight reproductions no longer tell as they were written, so copies that were brought up to date stand in.
BROKEN names the README's [known issues](../../README.md#open-bugs). Each showed in its test on `654ad15` or `7bbd6ca`, but for three rare races. Two that were found last, `dotdot-after-link-loses-replaced-file` and `compressed-cache-keeps-aborted-write`, were added afterwards, and not by that review.
Of these promises only M6 was broken under random faults, on `06686bb`, `61f773d` and `abba8b6`.

## The promises that were broken

| id | at `e9bd3a6` | in 0.1.0 |
|---|---|---|
| B2 | `emptied-datanode-passes-fsck` |  |
| B3 | `fsck-skips-open-transactions-copies` |  |
| B4 | `snapshot-in-run-lacks-saved-data` |  |
| B5 | `listing-shows-half-a-transaction`, `snapshot-shows-later-times`, `link-count-counts-removed-tree` |  |
| B6 | `sendfile-zeros-after-truncate` | `sendfile-can-copy-padding` |
| B8 | `stale-declare-lost-loses-commits` |  |
| B11 | `outcome-stays-open-through-failovers` |  |
| B12 | `hung-disk-stalls-next-failover` |  |
| B13 | `last-transaction-number-commits-twice` | `older-rows-delete-newer-blocks` (which takes two namenodes at once) |
| B14 | `fsspec-outage-gives-short-listing`, `reader-discards-unclosed-writes` |  |
| B15 | `one-foreign-disk-replaces-filesystem` | `older-rows-delete-newer-blocks` (which takes two namenodes at once) |
| B16 | `late-mount-destroys-copies`, `failed-job-destroys-moved-files`, `stale-declare-lost-loses-commits` | `read-into-a-mapping-is-lost`, `dotdot-after-link-loses-replaced-file`, `rwf-append-overwrites-anothers-append`, `older-rows-delete-newer-blocks` (which takes two namenodes at once), `second-cut-file-is-not-recovered` (which takes more damage than is assumed) |
| T2 | `drain-exits-1-and-drains`, `failed-get-empties-linked-file` |  |
| T3 | `failed-run-keeps-batch-commits` |  |
| T4 | `retries-cut-stdin-short` |  |
| T5 | `last-transaction-number-commits-twice` |  |
| T7 | `second-failover-kills-long-transaction` |  |
| T9 | `python-append-plus-loses-lines` | `rwf-append-overwrites-anothers-append`, `writev-append-is-torn` |
| T10 |  | `filled-holes-make-false-conflict` |
| T14 | `run-leaves-stopped-process` |  |
| T15 | `outcome-stays-open-through-failovers` | `silent-workers-transactions-last-longer` |
| T16 | `run-leaves-stopped-process` |  |
| T17 | `put-tree-fails-under-run` |  |
| F1 | `trailing-slash-replaces-file` |  |
| F3 | `link-count-counts-removed-tree` |  |
| F5 | `snapshot-shows-later-times` |  |
| F6 | `cp-ignores-folders-copies` |  |
| F7 | `snapshot-shows-later-times`, `snapshot-shows-later-link-counts` |  |
| J2 | `unreachable-scheduler-keeps-lease` |  |
| J5 | `run-joins-job-with-old-input` |  |
| J6 | `changed-block-size-drops-records` |  |
| J7 | `glob-picks-wrong-files` |  |
| J8 | `damaged-sort-spill-is-published` |  |
| J13 | `brief-full-datanodes-fail-job` |  |
| J15 | `open-folders-empty-anothers-listing` | `resumed-listing-shows-own-names`, `resumed-data-shows-own-folder-times` |
| J16 | `outputs-glob-skips-non-utf8-folder` |  |
| J17 | `killed-daemon-leaves-cut-output` |  |
| J18 | `resume-mixes-old-and-new` | `resumed-listing-shows-own-names`, `resumed-data-shows-own-folder-times`, `keep-going-output-is-not-its-real-path`, `job-that-changes-its-data-cannot-resume`, `glob-bars-resume-with-added-sample`, `test-for-folder-counts-as-listing` |
| J19 | `chain-up-to-date-while-predecessor-reruns` |  |
| J20 | `run-joins-job-with-old-input` | `new-job-after-joined-submit-uses-old-reference`, `test-for-folder-counts-as-listing` |
| J24 | `unreachable-scheduler-keeps-lease` |  |
| J25 | `task-freezes-its-worker` |  |
| M1 | `mapping-undoes-confirmed-write` |  |
| M4 | `reader-discards-unclosed-writes`, `reader-makes-writer-fail` | `run-mount-mapping-undoes-pwrite` (a race, not seen in its last run), `chmod-stops-open-descriptor` |
| M5 | `open-file-stays-stale` | `chmod-hides-growth`, `path-descriptor-sees-old-folder` |
| M6 | `brief-full-namenodes-fail-mount-writes`, `reader-makes-writer-fail` | `link-by-descriptor-gives-enoent`, `link-gives-enoent-beside-unlink` (a race, not seen in its last run), `chmod-stops-open-descriptor`, `lost-writes-fail-readers` |
| M7 | `late-truncate-wipes-confirmed-append`, `reader-discards-unclosed-writes` | `read-into-a-mapping-is-lost`, `rwf-append-overwrites-anothers-append` |
| M8 | `reader-gets-estale` |  |
| M9 | `write-at-end-overwrites-append` (`O_APPEND` held) | `rwf-append-overwrites-anothers-append`, `writev-append-is-torn` |
| M11 | `mapping-stays-stale` | `read-into-a-mapping-is-lost`, `read-only-mapping-misses-command`, `sendfile-can-copy-padding`, `chmod-hides-growth` |
| M12 | `run-mount-hides-writes-from-commands` | `second-mount-of-transaction-loses-write`, `store-undoes-commands-truncation`, `read-only-mapping-misses-command`, `run-mount-merge-undoes-command`, `run-mount-mapping-undoes-pwrite` (a race, not seen in its last run), `delayed-stat-hides-commands-append` (a race, not seen in its last run) |
| Y4 | `pyarrow-publishes-half-a-file` |  |
| Y6 | `fsspec-writes-escape-transaction` |  |
| Y7 | `python-run-commits-without-a-file` |  |
| O1 | `wait-safe-passes-with-dead-disk` |  |
| O3 | `forget-gives-up-last-copies` |  |
| O4 | `rebalance-leaves-blocks-in-one-rack` |  |
| O5 | `stale-declare-lost-loses-commits` |  |
| O6 | `repair-collapses-on-slow-link` |  |
| O7 | `half-full-namenode-never-rejoins` | `tight-namenode-repeats-checkpoints` |
| O8 | `fsck-misses-ruined-segment-tables` | `fsck-times-out-on-many-folders` |
| O11 | `removals-fill-namenodes-for-good` |  |
| O12 | `readers-collapse-on-shared-link` |  |
| O15 | `rack-returns-and-its-copies-are-deleted` | `machine-that-names-two-racks` |
| O16 | `last-transaction-number-commits-twice` |  |
| S2 | `hard-link-reopens-file-in-snapshot` |  |
| S5 | `two-workers-share-an-account` |  |
| X1 | `run-ignores-cluster-flag`, `python-connect-acts-on-wrong-cluster`, `setup-overwrites-keys` |  |
| X2 | `o-sync-write-lost`, `removed-file-refuses-writes` | `path-descriptor-sees-old-folder`, `append-tells-wrong-position`, `chmod-stops-open-descriptor` |
| X3 | `one-commit-stalls-all-commits`, `one-user-fills-a-nodes-memory` |  |
| X4 | `scrubber-never-returns-to-old-blocks`, `fsck-destroys-the-only-good-chunk` |  |
| X5 | `fsspec-rm-follows-link` |  |
| X6 | `job-counts-own-output-through-link` |  |
