# Revoking a key, and what a worker may do

## The problem

[The review of security](security.md#what-remains-open) left two holes. Nothing could be revoked, and groups were written in certificates, so one leaver meant new keys for 600 people.
And a worker's key was a superuser's, on each of 500 machines that run other people's programs. Mending them had to add almost nothing to what a task costs the coordinator.

Only the chosen design was built. The other options below were rejected by reasoning, and have no figures.

## What is revoked

| option | why not |
|---|---|
| certificates that expire | A promise would rest on a clock, and "within seconds" would mean renewing every key every few seconds. |
| a list of serial numbers | `node add` and `rewrite` issue every node's certificate afresh, and the earlier ones stay good. Nobody knows how many a name has. |
| **a name and a generation** | chosen |

A certificate states a generation, and revoking a name moves it to a new one. A plain counter would go back when a backup is restored, and repeating a revocation could then revive a key that was issued and stolen since.
So a generation begins with the reign, which never goes back. A node's key is made with no cluster to ask, so it is always of the first generation, and its name is revoked for good.

A change to an account is a compare-and-swap. Otherwise a late copy of `user add` could let a revoked name in again.

## How a thousand nodes hear

The list could have ridden on datanodes' orders, workers' heartbeats and the arbiters' messages: three protocols to change, and a worker would hear nothing while there is no scheduler.
Polling through a worker's own link to the coordinator would have changed its timeouts, since each answered call gives the others more time.

Instead each node keeps one long poll on every namenode, held for 8 s. The list only grows, so answers merge in any order and nobody needs to know which namenode is the coordinator. The price is three more connections for each node.
At 1,000 nodes that is 125 calls a second at each namenode, by arithmetic; it has not been run at that size. Namenodes read the list from their stores and not from the sequencer, because a revocation that a failover aborted could never be taken back.

TLS judges a certificate once, so each connection between nodes also watches the list, and closes. Namenodes and schedulers check each call of a user instead, so that they can say "revoked".
A restarted node admits nobody until it has heard a list.

On one busy machine with 57 nodes, ten revocations took 48 to 64 ms from starting the command until every node had refused the user's pass. That includes asking the nodes one after another.

## Groups

A session keeps the groups that it was opened with, since a replay after a failover must give the same answers. Ending a user's sessions at every change would be simplest, but joining a group would then cost hours of running tasks.
So only a change that takes a group away ends them, in the same batch. After any other, the next renewal tells the client to begin new work in a new session.

## Workers' warrants

| option | what it costs the coordinator | why not |
|---|---|---|
| a row for each worker and job | a commit for each, up to 20,000 a night | the cost |
| a session for each worker and job, opened with a signed token | two commits for each, and a renewal every 2 s | the cost, and another key to share |
| a session for each worker and user, kept alive by renewals that show a token | nothing for each task | rights would outlast a job by a lease, and a run of short jobs might never show a live token |
| **a warrant with each request** | one hash and two rows | chosen |

The coordinator already has a row that exists exactly while a job runs: its pinned snapshot. That snapshot's name now ends in a hash of the submitter's identity and a random secret, and the warrant is those two.
Nothing is signed, and no row or commit is added. The commit that ends the job ends the warrant. The identity includes the key's generation, so a revocation ends it too, even with no scheduler running and a new key issued.
The scheduler publishes on the same warrant, for that reason. Side reads show it, and holders of runs ask for the secret.

Measured by sampling the coordinator's stacks with `perf`, in the `quick` profile on a busy machine, and counting the samples within the functions that check rights, accounts and the list:

| load | samples | share |
|---|---|---|
| `bench night --scale 1`, as the administrator | 47 of 4,054 | 1.2% |
| an ordinary user's job of 6,000 tasks that each print one line | 33 of 2,293 | 1.4% |

That leaves out decoding the warrant, and the watch on each connection of datanodes and workers. The night's seconds were not compared before and after, since the machine was never calm.

## What the attacks found

The tests are `hostile/revocation.rs`, `hostile/warrants.rs` and `jobs/revoking.rs`, under `crates/app/cli/tests/program`. One enrols with a worker's key, is really handed a job, and tries to stretch it. None got in. These turned up on the way:

- A job that was submitted just after `user revoke` and `user add` was refused as expired. The scheduler still held the session that the revocation had ended. Sessions are now kept by groups and generation too.
- By reading: a revoked key's commit may be a repeat of one that got through, and "denied" would then be a wrong answer. The client now reports it as unknown.
- By reading: the scheduler believed whichever worker's name a request gave. It must now be the certificate's.
- By following the runbook: `status` told the operator to start a revoked namenode again, a revoked node logged nothing, and there was no `chown -R` with which to hand on a leaver's files.
- The fault check added its users before it started its cluster, and so stopped at once. It now starts the cluster first.

## What remains open

- Until it is revoked, a worker's key can enrol and be handed anybody's tasks. It can also keep a session after its jobs end, and through that hold snapshots and store blocks, though it can neither read nor commit.
- A worker that is handed an administrator's job has all rights while that runs, and could make them last.
- Users' commands have no list, so a revoked namenode that has kept its address can lie to them.
- Datanodes share one key for tickets. After a theft `node rewrite --new-secrets` replaces it, but only with all namenodes and datanodes restarted together.
- The authority cannot be replaced.
- The simulator runs warrants, but revokes nothing. Revocations are tested only with real processes, and not under the fault check's load.
