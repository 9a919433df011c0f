# An independent review of the fixes for hostile users

Each bug's page says what was tried against it.

## What was tried

Eighteen of the twenty reproductions exit 0. The other two speak the old wire format; carried over to the new one, they exit 0 too. The four others that
speak a protocol get as far as their attack. The runbook [Keys](../../docs/runbooks.md#keys) was followed on a cluster made by `init`, and held.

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
| [Honest indexes can fill a worker](../bugs/indexes-of-runs-fill-a-worker.md) | open |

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
