# Only proved revocations come back from datanodes

## The problem

When the namenodes' rows go back, by a rollback or a restore, datanodes hand back the revocations that the rows lack. Each has the namenodes' signature. But `node rewrite --new-secrets` made those signatures worthless, so a datanode's bare word counted too.
That bred three bugs: [two datanodes could shut a user out](bugs/two-datanodes-shut-a-user-out.md), [one could in a restore](bugs/one-datanode-revokes-a-user-in-a-restore.md), and [a late one could not](bugs/late-datanodes-and-new-secrets-revive-a-key.md) when it was right.

## The options

| option | for | against |
|---|---|---|
| Serve only administrators until one confirms the list of users. | No datanode's word counts. | Nobody can read during a rollback, which is promised. A late datanode still cannot be believed. |
| Sign with a namenode's own certificate. | It outlasts the secrets, and a stolen namenode's proofs can be revoked. | It does not outlast `node rekey`. The simulator has no certificates. |
| One key for revocations that is never replaced. | It is the least code. | Whoever once had a namenode's file could forge proofs for ever. |
| **Keep the former keys, and let their proofs count only once the rows have gone back.** | Reads go on, and every honest datanode is believed at any time. | That thief can still forge proofs after a rollback or a restore, if they also have a datanode's present file. |

We built the last. The thief gains no data by it, and it takes two thefts where it took one.

A list may also be signed by secrets that the files have never held, as when the folder of keys itself comes from an old backup. Nothing tells that from a false list, so `pactfs status` names the users and the datanodes, and the administrator decides.

Clusters whose format is older than 7 keep the old rules, since their datanodes store no proofs.
