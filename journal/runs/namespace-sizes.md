# A namespace at sizes a factor of ten apart

The aim was 0.2, 2 and 20 million files, and a night on the largest. The machine had 32 cores, and other work kept its load between 25 and 94. So rates say more about that work than about size.
These are single runs of profile `quick`, on one cluster that grew. [Packs of rows](../packs-of-rows.md) has 1, 10 and 22 million on a quiet machine.

    pactfs cluster up --dir big --datanodes 0 --schedulers 1 --workers 4
    pactfs --cluster big/client.toml bench namespace --one-block --files 200000,2000000,20000000 --rate-time 3 --pause 3 --stay 600

| files | 0.2 million | 2 million | 9.5 million, just restarted |
|---|---|---|---|
| the store after loading, bytes a file | 294 | 289 | 243 |
| peak memory, MiB | 1,020 | 1,714 | 1,743 |
| failover, s | 0.14 | 0.43 | **6.8** |
| a restart until it is a member, s | 1.0 | 0.8 | 0.9 |
| catching up from empty under full load, s | 1.9 | 6.9 | 37 |
| thousands of stats a second, drawn evenly | 274 | 51 | 56 |
| thousands of creates a second | 83 | 25 | 64 |
| thousands of renames a second | 55 | 18 | 38 |

**The load of 20 million was stopped about halfway**, since the machine was needed. Its longest write until then took 0.5 s, so the 15 s of an earlier run did not recur, and is still unexplained.
The cluster was started again 12 minutes later, and measured with `--resume` at the 9.5 million files that were known to be whole. Its bytes a file include the files beyond those.
Catching up took 3.4 and 3.9 s a million, as on the quiet machine. We did not measure an uncached store again.

**The failover of 6.8 s is unexplained.** The view was active 3 ms after the loss, and the new coordinator began to serve 6.5 s later. It had been running for half a minute, and the first listing had taken 2 s, so we suspect reads from a cold store.

With `--resume` the benchmark then waits for ever for a repair, since an earlier run has already lost the datanode that it kills. We ended the wait by raising some files' copies.

## A night beside 9.5 million files

Eight real datanodes were added, and the synthetic ones went on reporting. Nights took turns with those on an empty cluster, at loads of 50 to 70. Every output was right. The third on the empty cluster was stopped.

| | beside the files | empty |
|---|---|---|
| seconds | 15.9, 14.1, 18.9 | 8.0, 7.7 |
| the sequencer's µs for each task | 601, 522, 1,098 | 272, 219 |
| bytes of batches for each task | 3,395, 3,168, 3,333 | 2,222, 2,098 |
| longest write stall, s | 2.1, 0.9, 0.8 | 0.1, 0.5 |
| small jobs' p99, s | 3.8, 2.0, 1.2 | 0.3, 0.2 |

**The night took twice as long.** The larger cluster also had 500 more datanodes, and had just ended a load, so this does not show how much the files alone cost. One night beside 10 million empty files had taken 9.5 s.
