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
