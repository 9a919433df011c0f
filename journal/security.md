# Who may do what, and what a hostile peer can cost

## The design

Six hundred users share one cluster, and run their own programs on its workers. We defend against a user, with good
credentials, who wants another's data or wants to stop the service; and against anyone on the network who has none.
Nodes are trusted not to lie, but nonsense from one should not stop another. Release builds abort on a panic, and a
request that stops one coordinator would be sent again to the next.

- **Every connection is TLS 1.3 with a certificate at both ends**, from the cluster's one authority. The certificate
  states a role, a name and groups. A user's cannot be used to serve, and callers check the server's role.
- **The coordinator checks owner, group and mode.** Only an administrator, a scheduler or a worker may act for a user.
  A session serves only whoever opened it.
- **Datanodes know nothing of users.** A ticket names one block and its bearer; see [tickets](tickets.md). A receipt is
  signed with a key of its datanode's own, and names the block, and so the transaction.
- **A task holds no credentials.** It reaches its transaction through a socket, and its worker acts for the submitter.
  With `--task-accounts` each submitter's tasks run under an account of their own.

## What was tried

A review of namenode, net, types, and most of client, keeper and replica, by someone who wrote none of them; and then
the tests in `crates/app/cli/tests/program/hostile`, which speak the protocols directly to real processes.

| file | tries |
|---|---|
| `forgery.rs` | forged, doubled and altered receipts, and another transaction's; stolen, altered and replayed tickets; another's session; each role's operations without the role |
| `nonsense.rs` | well-formed requests with extreme values, at a coordinator (from a user and a datanode), a datanode, a scheduler (from a user and a worker) and the owner of a transaction (from a participant) |
| `decoders.rs` | damaged messages, compressed chunks, checkpoints, job specs, jobs' inputs, indexes of runs, credentials, batch lines, and the data folders of namenodes and datanodes |
| `exhaustion.rs` | small requests that cost much |

Strangers are tried in `crates/base/net/tests`, expired tickets in `crates/data/datanode/tests`, a task that reaches for its
worker's keys or another's task in `jobs/rights.rs`, and the limits on a user in `crates/meta/namenode/tests`.

Random bytes seldom get past a decoder's first field, and a generator for each message would rot. So `verify/fuzz` is a
serde deserializer that reads nothing and makes up whatever it is asked for. It is not guided by coverage.

One longer run, after the fixes below: `PACTFS_FUZZ=20 PACTFS_FUZZ_SEED=1 cargo test -p pactfs --test program -- hostile::decoders
hostile::nonsense`, 243 s on four shared cores, with overflow checks on. That is 2 million damaged messages, 400,000
specs, 40,000 requests each to a coordinator and a datanode, 6,000 transactions, and 120 damaged data folders. It found
nothing. The participant's test came later, and was run for as long by itself. Compression came later still, and has had
only the ordinary run.

## What was found

No way to lose committed data or to get a wrong answer. Reading found all but one of these; fuzzing found only the last.
Those marked * were mended on reading alone, so their tests have never been seen to fail.

| bug | cause | mended by |
|---|---|---|
| A user could abort another's transaction, or close the session | The owner was checked on arrival, and an unknown session passed. Ids count up, so by the time the request was sequenced the next one could exist | a request that finds no session ends nothing |
| A user called `sched1` could `chmod` the scheduler's folders, in which a job's record says whose rights it has; one called `admin` would own `/` | Files are owned by name, and nodes and users shared one set of names | nodes own files as `node:NAME`; `user add` refuses the administrator's name |
| One request of 30 MiB took the coordinator to 4.7 GiB | An operation of one byte becomes a struct of over a hundred | a user's message has at most 2 million values, and counts against its connection by them |
| 200 small queries whose answers nobody read took it to 4.9 GiB | Nothing bounded the answers to calls already taken in. Dropping a peer that leaves 512 MiB unread was not enough (3.9 GiB): each query also held its answer while the reign was confirmed | that, confirming first, and 8 long requests at a time for each user |
| An answer could outgrow a frame, which closed the connection at every retry | Its size was reckoned without links' targets or errors, and steps were not counted | one true measure; at most 65,536 steps |
| Reading many fragmented ranges at once was refused as invalid * | The client took "too much for one answer" for the range's own fault | it asks again for the rest |
| 20,000 open transactions could hold 24 MiB each, for one small clone apiece * | Only their number was bounded | 1 GiB for each user |
| A request for tickets could avoid a million datanodes | The list is searched many times, under a lock that commits need | at most 2,048 |
| One user could take every named snapshot, and so stop all jobs * | One limit for all | users get half |
| A worker could stop the coordinator with a 40 MiB user name * | It went into a row, and a batch has a largest size | names and groups are bounded |
| A glob through looping links, or with many `**`, grew without bound in the scheduler * | Each part multiplied the matches | a folder is visited once by each path, and by 64 paths at most |
| A submitter could make each worker read 1 GiB of hole as the job's files, or the scheduler copy a 200 KiB sample into every partition * | Both are kept where the submitter can write | both are cut to what they can honestly be |
| A worker's report could stop a scheduler built with overflow checks | Times were added unchecked | they saturate |

## What remains open

All by reading, unless a figure is given.

- **An interactive transaction could starve.** One that read, thought for 0.1 s and then wrote lost 21 times of 21 to four
  writers. Such work has since been given [turns](sessions-and-pins.md#a-turn-for-losers), of two seconds at most. Slower work can still starve.
- **A worker parses its tasks' commands**, since [the courier](courier.md). A panic there would stop it, and [could not simply be contained](last-review.md#from-ee60aef-to-ef8a573). [It now is](ending-a-command.md#a-panic-in-a-couriers-arguments).
- **No quotas.** A user can fill the disks, up to [the namenodes' reserve](disk-reserve.md), open any number of connections
  (each may hold a few hundred MiB), or have thousands of receipts checked in the sequencer again and again. One user can take all the
  snapshots that users share. There have since been bounds on [long links](removing-a-tree.md#relatives), [tasks in all](job-inputs.md) and
  [what one task uses](outputs-and-limits.md), and [users take turns](admission.md) at an overloaded coordinator.
- **Nothing is revoked.** Certificates do not expire, and groups are written in them. To shut someone out, or to recover
  from a stolen key, takes a new authority. That is mended, by [a list and `rekey`](bugs/stolen-key-cannot-be-shut-out.md) and by [a registry](revocation.md).
- **A worker's or scheduler's key is a superuser's**, and a datanode's can read every block. Without `--task-accounts`,
  as on a local cluster, a task can read its worker's key. [A worker's no longer is](revocation.md#workers-warrants).
- A named snapshot kept the modes that it was made with, so a later `chmod` did not reach it. [That is mended](snapshot-rights.md).
- Removing a tree checked only its top folder. [That is mended](removing-a-tree.md).
- **Someone with no credentials and over a thousand addresses can hold all 4,096 handshakes** of a port for 5 s at a time, and so delay new
  connections. [With fewer he cannot](bugs/silent-sockets-delay-commands.md).
- **Namenodes and arbiters are not fuzzed with well-formed messages from each other**, nor disks with damage that keeps its
  checksum. Their decoders are.
