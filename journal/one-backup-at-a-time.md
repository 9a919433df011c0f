# One backup at a time

**Problem.** Runs of `backup create` raced, and the first to publish dismissed the rest. So [a killed run's packs stayed](bugs/killed-backup-jams-its-target-for-good.md) until a point
that they could keep from fitting, and [a long run always lost](bugs/afresh-never-ends-beside-the-backup-service.md) to the service's short ones.

Only the last option was built. The others were rejected by reasoning, and have no figures.

| option | why, or why not |
|---|---|
| A new run dismisses all others at once | The service would dismiss a long run at each period. |
| Dismiss others when the target is full | Some S3 servers answer the same when full as when broken. |
| Go on racing, spare `--afresh`, and dismiss the dead | A spared run would publish an older snapshot after a newer one. Runs that share a draft would each have to list the packs that they rely on. |
| **Take turns, and dismiss all others on entering** | Chosen. The catalog has one run and one draft, so what may be deleted is plain. |

The queue is a note in the cluster, since a full target can take no heartbeat. It decides only who goes when. The catalog's compare-and-swap still decides who may publish,
so a run that is wrongly taken for dead loses its last round and nothing else.

**Cost.** A point takes three more commits, and one every 2 s. After a kill on another machine the next run waits for 40 looks, about 10 s. On the same machine it sees at once that the process has gone.
The service makes no point during a `create --afresh`. A run that goes on from a draft reads all its tables twice.

**Release 0.4.0.** Its `prune` spares the packs of listed runs, and knows nothing of a draft whose run has gone. So a run checks that the draft's packs are there as it begins, and again before it publishes.
An old `prune` that deletes after the second check is not caught, so the machine that prunes should be upgraded first.
