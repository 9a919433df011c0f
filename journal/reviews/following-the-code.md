# Can a stranger follow one write and one task through the source?

This is an independent review, made at `86ddac4` with no earlier sight of the code. We started from ARCHITECTURE.md and read along its two paths. We ran nothing, and changed only that page and comments.

We read the client, the coordinator's handlers, the pipeline, `Draft::commit`, the replica's writer and applier, the datanode's handlers, the scheduler's admission, life cycle and ledger, and the worker's attempt function by
function. Of placement, the datanode's lane, the store's engine and the board we read only the opening comments. We did not open the `commit` state machines, `Transaction::validate`, the shuffle or the supervisor, so this review
says nothing of them.

## One write

| where | the calls |
|---|---|
| command | `PutArgs::run`, `put_items`, `Files::atomically`, `transact`; `Login::session` opens a session |
| bytes | `Destination::stage`, `Stager::write`, `Driver::store`, `OwnBlocks::start_upload`, `BlockUpload::until_settled` |
| tickets | `Tickets::get`; at the coordinator, `check_overdraft` and `allocate` |
| datanode | `BlockService::put`, `TicketGate::admit_put`, the store's `put`, `receipt` |
| request | `Change::commit`, `Driver::commit`, `send_commit`, `RequestLog::execute` |
| coordinator | `answer_and_audit`, two functions called `answer`, `execute`, `run_request`, `commit`, `sequence` |
| sequencer | `Batcher::apply`, `Coordinator::decide`, `Draft::commit`, `txn_table::record`, `Batcher::seal` |
| members | `write_log`, the votes, `apply_decided`; later `flush_and_trim` |
| answer | `Batcher::settle`, `Coordinator::audit`, `Driver::end` |

## One task

| where | the calls |
|---|---|
| submission | the job client's `submit`, `Active::submit`, `check`, `new_job_id`, `Ledger::create` |
| plan | `admit`, `start_preparing`, `prepare`, `plan`, `install_plan`; then the board assigns |
| worker | `take_orders`, `obey`, `RunningAttempt::run`, `try_to_win`, `run_processes` |
| win | `commit`, or `commit_run` for a map with reduces; `commit_record`, and from there the path of a write |
| end | a `DeferredAction`, `do_action`, `Ledger::seal` if there are reduces, `Ledger::publish`, `Ledger::retire` |

## What was untrue

| it said | the code | what we did |
|---|---|---|
| No commit takes a user or a group past a quota. | `Draft::commit` skips the check for a scheduler that acts as itself. | The invariant names the exception. |
| A comment there: the exception lets a scheduler *make* a job's folder. | `Ledger::create` runs as the clerk, which is not a node. So a submitter with no files left in their quota is refused. | Mended that comment, and the clerk's. |
| A worker has a user's rights only while a job runs, and shows a warrant with each request. | Steps and side reads show one. A request for write tickets does not. | The invariant and three comments now speak of files. See below. |
| `put` sends the bytes and then one request. | It first opens a session, which is a commit of its own. | Said so. |
| Every kind of retry is bounded. | That holds for tasks. The ledger's `persist` and `await_room` repeat without a limit, on purpose. | The sentence says "of a task". |
| A comment in `trees.rs`: the header stays where it was "in format 1". | That is the store's own count, now at 5, and not the cluster's format 1. | Reworded it, and said at the constant that there are two counts. |

## Where we were lost

| place | what we did |
|---|---|
| The path of a write passed rights, both checks of a quota, the disk reserve, the audit log and the packing of rows without a word. We met each as a surprise. | Each is now in the step where it happens. |
| The code rests on *session*, *step*, *sequencer*, `Draft`, *grant*, *note* and *format in force*. The table of words had none of them. | Added them. |
| There are two coordinators, each with a `decide`. *Seal* was defined for jobs, and we met it first on blocks and batches. *Holder* was defined as a worker, and used for a datanode. | Told them apart. |
| Nothing led from `Change` to the upload, or from the socket to `execute.rs`. The link for sending a request led to the file that only queues it. | Added `OwnBlocks`, the tickets and the routing, and moved that link. |
| `execute.rs` says that it reads in order, but every commit leaves it for `retry.rs`, whose name suggests a rare case. | Its opening comment names `sequence`, and the map links the file. |
| The steps of a task were islands. `lifecycle.rs`, which joins them, had no link, nor had the worker's dispatcher. We found what starts publication by searching. | Linked all three, and the command. |
| A warrant appeared at step 4 from nowhere. That the job's pin *is* its proof, and that retiring ends it, was only in `delegation.rs`. | Steps 1, 4, 7 and 8 now say so. |
| Cancelling was "this step alone", yet `Ledger::publish` looks for a mark. | Added cancelling with no scheduler. |

## Left alone

- **A worker can get write tickets with no warrant.** `Request::Allocate` needs only a session, and renewing one needs no warrant either. So a hostile worker that once ran a user's job can go on storing blocks in that
  user's name. It cannot commit them. But they take space, and they count among the user's uncommitted bytes, where the largest transactions are stopped first, and those may be honest ones. We read this, and did not try it.
  docs/concepts/security.md still says that a worker shows its warrant with each request.
- Some names mean two things: `admission` is overload control in the namenode and submission in the scheduler, and a *lane* is a kind of connection or a datanode's writer.

## Verdict

Yes. Both paths can be followed, and they run in the order that the map gives. The modules' opening comments are the best guide, and `pipeline/mod.rs`, `upload.rs` and `job.rs` explain themselves. The map had fallen behind the
newest features: it listed them among the invariants, overstated two of those, and left them out of the paths where a reader meets them. The hardest part to read is the client, where a byte passes through `Stager`, `Backend`, `Driver`, `OwnBlocks` and `BlockUpload` before it
reaches a socket.
