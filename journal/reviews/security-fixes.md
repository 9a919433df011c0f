# An independent review of the fixes for hostile users

Each bug's page says what was tried against it.

## What was tried

Eighteen of the twenty reproductions exit 0. The other two speak the old wire format; carried over to the new one, they exit 0 too. The four others that
speak a protocol get as far as their attack. The runbook [Keys](../../docs/operating/runbooks.md#keys) was followed on a cluster made by `init`, and held.

Every request that a user can send to a coordinator, a datanode, a scheduler or the owner of a transaction, every operation and every key of a job's spec was
read for a number, length or name that reaches a panic or an unbounded cost. No panic was found.

## What was found

| bug | |
|---|---|
| [A user's link led an administrator to destroy another's file](../bugs/admin-writes-follow-users-link.md) | fixed |
| [Requests about no session stalled all commits](../bugs/unknown-sessions-stall-all-commits.md) | fixed |
| [So did asking which transactions are doomed](../bugs/doomed-questions-stall-all-commits.md) | fixed |
| [Refusals outgrew a frame](../bugs/refusals-outgrow-a-frame.md) | fixed |
| [A removed link closed a file in a snapshot](../bugs/removed-link-closes-file-in-snapshot.md), which a fix had caused | fixed |
| [Lingering sockets piled up threads](../bugs/lingering-sockets-pile-up-threads.md), which a fix had caused | fixed |
| [A spent allowance barred removals](../bugs/spent-allowance-bars-removals.md), which a fix had caused | fixed |
| [A namesake took over an account](../bugs/namesake-takes-over-an-account.md) | fixed |
| [Failed steps were not charged](../bugs/failed-steps-are-not-charged.md) | fixed |
| [The scheduler multiplied huge requests](../bugs/scheduler-multiplies-huge-requests.md) | fixed |
| [Seventeen addresses could fill a port's handshakes](../bugs/silent-sockets-delay-commands.md) | it now takes over a thousand |
| [A worker that may not mount shows commands](../bugs/unprivileged-worker-shows-commands.md) | fixed later |
| [What a task leaves in `/dev/shm` outlives it](../bugs/task-leaves-shared-memory.md) | fixed later |

## Tests that changed

| test | verdict |
|---|---|
| `the_last_number_does_not_open_again_when_outcomes_are_forgotten`, for its reproduction | As strict. It shortens the hour where the script skips it, and demands both the outcome and no second commit. Another test has the second guard. |
| `hostile/twins.rs`, for its reproduction | As strict. It reads the odd datanode alone, where the script reads 60 times. |
| `put_follows_no_link_that_comes_into_a_tree_after_it_has_looked` | As strict. `put` opens the subfolder after it has looked at the file, and needs a session before it reads. It fails without the fix. |
| The others | As strict. They gained cases, or the new type of a block's checksum. |

This review changed two things that are yet to be checked independently. `a_users_link_cannot_lead_an_administrator_to_give_away_what_is_anothers` let an
administrator make a folder in another's private one through a link. A new test demands that this is refused, and the old one makes it in the link's owner's.
And the fault check draws its task accounts at random, apart from its seed.

## What was not tried

The datanode's store, the shuffle, the dashboard and the planning of jobs were not read. Nothing ran under systemd. A user's commits that lack receipts were still checked
in the sequencer as often as he asked, each at the cost of one transaction's size. [That is now bounded](../bugs/repeated-commits-stall-all-commits.md).


## A later review: datanodes, the shuffle, the dashboard and jobs' records

Another independent review read these parts, and then attacked a cluster on loopback with an ordinary user's key. It read and destroyed nothing of another's, and panicked no node.

| found | |
|---|---|
| [One user's unfinished uploads barred everybody's large blocks](../bugs/unfinished-uploads-bar-large-writes.md) | fixed |
| [A forged index filled a worker](../bugs/forged-index-fills-a-worker.md) | fixed |
| [Copied samples filled the scheduler](../bugs/copied-samples-fill-the-scheduler.md) | fixed |
| [So did the reads of many jobs](../bugs/reads-of-many-jobs-fill-the-scheduler.md) | fixed |
| [Honest indexes can fill a worker](../bugs/indexes-of-runs-fill-a-worker.md) | left open, and fixed since |

| sent, and held | |
|---|---|
| datanodes | 300 reads and 90 puts with extreme offsets, lengths and tables. A ticket for half of a chunk gave zeros for the rest. |
| `Find`, `HoldFolder` | Numbers of what lies in a closed folder gave no path. A held folder that may not be listed was not, and a path that was never held led nowhere. |
| `KeepRemoved` | It refused six folders that were not the user's keep. In the namespace alone, 3,000 random histories mixed it with moves, links, copies, failed steps and rivals. None panicked or upset the recount. |
| `Allegiance` | It is refused to a user. |
| the dashboard | Twelve requests, each with her pass, a spoilt one and none. Another's paths and stderr appeared in no answer. |

**Only read.** The shuffle's port, which answers workers alone; splits, globs and manifests; and staged copies. These looked costly, and were not measured:

- One request may repeat `Find` or `KeepRemoved` over a large folder for a very long time. That is on a thread of its own, not the sequencer's.
- Checking that a job's output is not in its input remembers each path on the way of its links, outside the budget of tasks.
- Many records can name one file of reads, which the scheduler then reads again for each, within one of that user's turns.

**Not tried.** Segments' recovery, a worker's handling of tasks' local files, the page's scripts in a browser, and crowds of connections to the dashboard.

## A third review: what is new since `4b73d99`

An independent review read the new operations, staging and eras, the coordinator's commit loop, the scheduler's settling of reads, the join protocol, uploads and the tidying of accounts.
It then attacked clusters on loopback as an ordinary user. With her key it read and destroyed nothing of another's, and panicked no node. Times are of a debug build on a very busy machine.

| found | |
|---|---|
| [A freed account brought its last owner's things, or had two owners](../bugs/freed-account-brings-leftovers.md) | fixed |
| [One commit stalled all others for a minute](../bugs/last-links-stall-all-commits.md) | fixed |
| [Unpaid steps held the coordinator's threads](../bugs/unpaid-steps-hold-the-coordinator.md) | fixed |
| [Queued leases outlasted the right to write](../bugs/queued-leases-outlast-the-right-to-write.md) | fixed |
| [A wide tree could fill the scheduler](../bugs/wide-tree-fills-the-scheduler.md) | fixed |
| [Empty eras multiplied a commit's work](../bugs/empty-eras-slow-the-sequencer.md) | fixed |

Forged records also made the scheduler grow by 492 MiB, for a deep tree of large notes, and held its threads for 3 s, for long paths. That code was replaced during the review, and its successor was only read.

| sent, and held | |
|---|---|
| operations | 11,727 random transactions, three at a time, of which 8,072 committed. They aimed `KeepRemoved`, `Find`, `HoldFolder`, `ExpectLasting`, moves, links and copies at her own and another's job folder, folder of removals and closed files, also in snapshots. No answer showed a closed file, and his files were as before. |
| staging | While copies of 150,000 pieces were being committed she hung up, sent other steps under the same number and the next, aborted, closed the session, withheld a receipt, took the name, and cut and removed the original. Each ended as it should, `fsck` was healthy, and others waited 0.6 s at most. |
| the join protocol | A task sent 6,000 random frames, and then held 3,000 connections: silent, of another version, half sent or never read. Another's job on that worker took 0.1 s meanwhile, and the worker's peak was 47 MiB. |
| a revoked key | After the runbook's first step, the transaction that she had open could not commit, and six commands failed. The second step cancelled her job. |

**The reproductions.** Sixteen of the twenty exit 0. `new-scratch-disk-hands-on-accounts` could not tell until its ten ids had been freed by the runbook, and then exits 0. Three speak an old wire format.
A copy of `burst-of-submissions-blocks-all-jobs` with the new field exits 0. The other two were not carried over again, and have [their tests](#tests-that-changed).

**Undoing the passing on of accounts.** `an_account_passes_on_only_when_the_operator_frees_it` had replaced three tests. It was not as strict: its account owns a file, so a worker that searched for files and ignored
running workers, processes and keys would pass it. Nor did anything still check what a killed worker's task had left. `no_account_passes_on_for_having_no_worker_process_or_key_nor_while_it_has_one` restores the three refusals,
and `a_freed_account_brings_nothing_that_a_killed_worker_would_have_removed` the rest. That an id passes on by itself is rightly no longer demanded. The same commit's change to `mount/moved_folders.rs` only renames a folder.
The one test could also hang, and did so once: an attempt of the job that it had cancelled took the freed id. It now restarts the worker after cancelling, and demands the same. [A fourth review](#a-fourth-review-leases-renewals-loans-and-records) has checked that change.
The runbook's `grep` also printed a line for each cluster's own file, and now does not.

**Only read.** Uploads in parts and their renewal, the frames that say that another is still arriving, an administrator's cancelling, and the rights with which a job is retired. No link was found that any of them follows. So were the borrowing of a large copy's pieces, most of the leases on files, and the new picture of a job's reads, which all came during the review. These were not measured:

- Removing many names within one kept tree, behind 32 closed folders, can make a commit write several times its limit before it is taken back.
- An upload holds the room of its whole block from its first byte, so a user can make a datanode look full more cheaply than fill it. There are no quotas for either.
- Every change to a file's lease wakes all who wait for it, and one user may have very many requests waiting. One who may write a file can delay its other writers for as long as she likes.
- A user's eight long requests and four settlings can each keep a processor busy for as long as she likes.

**Not tried.** A failover during staging, forged runs in the shuffle, a worker that may not mount, the dashboard, and anything under systemd.

## A fourth review: leases, renewals, loans and records

An independent review read the third's six fixes, and found nothing wrong with them. It then took up the newest requests. Times are of a debug build on a very busy machine.

| found | |
|---|---|
| [Waiting requests filled the coordinator](../bugs/waiting-requests-fill-the-coordinator.md) | fixed |
| [Abandoned requests for a lease kept it busy](../bugs/abandoned-lease-requests-hold-the-coordinator.md) | fixed |
| [A forged name of a snapshot swelled a job's error](../bugs/forged-snapshot-name-swells-an-error.md) | fixed |

| sent, and held | |
|---|---|
| commits behind a lease | While 18,000 of one user's waited, and when they were let go, another's waited 0.33 s at most. |
| one lease after another | A commit of 50,000 files met up to 1,000 leases in turn. It takes a new place in each file's queue whenever it is sent back, but the coordinator grew by only 40 MiB more than when it got through early. |
| forged records | Over 12,000 random sets, with moves of folders into themselves and impossible positions, were settled and compared with no network. None panicked. `records_that_make_no_sense_panic_no_scheduler` keeps 300. |

**The changed test.** `an_account_passes_on_only_when_the_operator_frees_it` is as strict. Both users are still refused, and the id still passes to a worker that is running and has been refused it. The second refusal now comes from a worker that has just started, which is no easier.
What made it hang is not a bug: an attempt that is on its way when its job is cancelled may still make its folder, and so gives its own submitter an account, as it would have a moment earlier. No two users share one, and the operator can free it again.

**Timing.** The tests of accounts, of hostile leases and of stalls passed three times on two processors. The last compare the processor time of one thread, and not the clock.

**Only read.** A renewal needs its sender's own fresh ticket, a revocation is heeded before it, and renewals are forgotten as their tickets expire. Empty frames prolong the patience of no connection but their own. `OpenSession`'s `first` counts only together with the key that sent it.
A loan is made only of a file that its borrower may read, and any change to that file is a conflict. The third review's other suspected costs were not measured.

## The fourth review's fixes

One more independent review found nothing wrong with those three. Each bug's file says what was tried.

**The reproductions** were run again at `dc9dd36`. Sixteen exit 0, and four cannot tell because they speak an old wire format. Copies of those four in the new one exit 0, and so does one of `renewals-fill-namenode-disks`, whose original proves nothing now.
`long-snapshot-name-cuts-off-worker` proved nothing either, since earlier clusters had used up its ten task accounts and no task ran. A copy with fresh ones exits 0, and the other user's job took 0.5 s, alone or beside the attack.
