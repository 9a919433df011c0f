# A namespace at sizes a factor of ten apart

All runs used profile `quick` on one machine of 32 cores, beside other heavy work. The three stores were on its one virtual disk, under ext4. The machine's load average is given with each figure.
Filling ran at 24,000 files a second, so there was no time for 50 million.

## The table

    pactfs cluster up --dir big --datanodes 0 --schedulers 1 --workers 4
    pactfs --cluster big/client.toml bench namespace --one-block --files 200000,2000000,20000000 --rate-time 3 --pause 3

The first three columns are one run of `895322c1`, and are [the guide's](../../docs/operating/sizing.md#large-namespaces). The last two have the changes below. By then over twenty interrupted runs had left 5.1 million empty files beside the 20.

| millions of files | 0.2 | 2 | 20 | 0.2, after | 20 + 5, after |
|---|---|---|---|---|---|
| load | 72 to 98 | 95 to 106 | 69 to 111 | about 55 | 52 to 68 |
| the store, bytes for each file with a block | 297 | 285 | 228 | 297 | 311 |
| peak memory, MiB | 674 | 1,643 | 2,047 | 953 | 1,689 |
| failover, s | 0.39 | 0.26 | 0.24 | 0.15 | 0.29 |
| a restart until it is a member, s | 0.8 | 0.7 | 1.5 | 1.3 | 5.6 |
| the same after a pause of 3 s | 0.2 | 0.2 | 0.3 | 0.9 | 11.6 |
| catching up from empty, s | 1.1 | 4.8 | 64 | 1.8 | 69 |
| of which the copy | 1.0 | 4.5 | 33 | | 46 |
| a dead datanode, with 30 s of grace | 33 | 37 | 61 | 33 | 55 |
| thousands of stats a second, drawn evenly | 31 | 28 | 23 | 76 | 70 |
| thousands of creates | 17 | 15 | 15 | 42 | 30 |
| thousands of renames | 13 | 9 | 18 | 35 | 20 |

The restart of 5.6 s spent about 4 s before it listened, which is when the log is replayed. During the 11.6 s, writes took 0.2 s each, which is the throttle's longest pause, so the flushes were behind.
**We did not run the old program on that state**, so we cannot rule out that the changes made these two worse.

At the end a fresh copy had 4,928 MiB for 25.1 million files, and the stores that had served had 6,249 to 6,380. The copy's rows matched the files, so nothing leaks. We did not find how much of the rest large flushes had freed, and how much expired rows.

## The failover of 6.8 s

[The first attempt](#the-first-attempt) had met it soon after a restart of the whole cluster. We stopped the cluster under load at 20 million, dropped the stores from the kernel's cache, started it, and ran the benchmark with `--resume`.
The first such run had it: 6.4 s from the view to serving, within a write of 13.5 s.

**We had suspected `take_over`, wrongly.** It took 13 ms then, and 3 to 26 ms in every run. The new coordinator was waiting to apply its log, because its store held the limit of 512 MiB unflushed.
Its first flush, of the replayed log, had been running for 40 s. There were three causes:

| cause | change |
|---|---|
| The scrub, which runs at each start and every six hours, dropped three runs of pages from the cache for each that it read. So it left the store uncached: one went from 4.5 to 2.5 GiB cached in 26 s. | It reads all that it drops, and so warms the store. |
| The kernel read ahead, by up to 8 MiB here, and the scrub's next step dropped that. | The file is marked as read at random. |
| [The throttle](../disk-waits.md#a-brake-in-place-of-a-wall) took its pace from the last flush, so during the first it did nothing. It also left only a fifth of the limit spare. | It counts the flush in progress too, and the limit is 1 GiB. Pauses begin and settle at the same sizes. |

These are the longest writes of such runs, up to the end of the failover. In each half, the first and last rows mostly took turns.

| | s | load |
|---|---|---|
| before | 13.5, 2.2, 2.0, 0.33 | 49 to 72 |
| the scrub alone | 0.33, after a start that took 25 s longer | 71 to 76 |
| and no reading ahead | 0.88 | 75 to 83 |
| all three | 0.26, 0.44, 0.38, 0.62 | 38 to 84 |
| with the cache kept empty throughout: the first two changes | 0.31, **59.9** | 57 to 75 |
| the same, with all three | 0.34, 0.50 | 64 to 77 |

The old throttle failed only when the replayed log was large, which we did not control. The clearest test of the new one was a longer run with an empty cache: a first flush of 514 MiB took 108 s, the store reached 935 MiB, and no write took over 0.64 s.
With the old one, a flush of 499 MiB in 102 s put its namenode out of the view.

**What it costs.** A namenode may use 512 MiB more, and replay that much more at a start. One whose flush hangs under full load would now slow commits for minutes, by our reckoning, before it reached the limit. So it also stands down if it is pausing for a flush that has lasted a minute, and is four times slower than the last.
An independent reading found the throttle's two rewritten tests as strict: their bounds are still 512 and 256 MiB.
A start that replays nearly the whole limit can still stall. Flushing before joining would cure that, but would add those 20 to 100 s to each cold start.

## A store that is not cached

We dropped the stores from the kernel's cache five times a second. Each was about ten times redb's own cache. Cached and uncached runs took turns, at loads of 59 to 75. These are thousands a second, over 3 s.

| | cached | uncached | ratio |
|---|---|---|---|
| stats, drawn evenly | 57, 44, 55 | 14, 16, 22 | 0.24, 0.35, 0.39 |
| stats, by rank | 60, 55, 67 | 22, 32, 31 | 0.37, 0.58, 0.46 |
| creates | 28, 28, 27 | 18, 21, 12 | 0.65, 0.76, 0.45 |
| renames | 20, 18, 19 | 14, 14, 12 | 0.67, 0.79, 0.65 |

**This is no proof of a gain over the earlier tenth.** The load held the cached rates down, the disk answered in 0.1 ms, and a burst of commits fits in memory. Over 15 s, creates ran at 6,100 a second.
Also, the benchmark scatters ranks by multiplying by 1,000,000,007, which at these round sizes is 7. So hot files are neighbours, which flatters all but the first row.

- **Stats wait for the disk on the threads that serve them.** Half of the samples of those threads that were not idle were in such a wait. A stat made about two reads, and a page's checksum lies in another page.
- **Commits wait for the flush.** It took 2.5 to 5 MiB a second in the slow cases, against 25 to 80 when cached. Its threads, four at most, were waiting for the disk in over half of their samples.

Both need many reads in flight, which is no small change.

## Catching up

With no load it took 25 and 23 s at 20 + 5 million, at loads of 36 to 77. That meets the goal of 2 s a million. Under full load it took 3.2 and 3.4, which misses it.

In the run of 64 s, half was the copy and half the replay of what had been committed meanwhile. During the copy the receiver's threads were running or waiting for a core in nine of ten samples that were not idle, and seldom for the disk.
Their profile is flat: about 30% checks the packs, by decompressing them and comparing keys, and 12% copies bytes. We saw no small gain that keeps that check.

## A night beside 20 million files

Eight real datanodes were added, and the synthetic ones went on reporting. The three clusters ran one after another. Every output was right.

| | beside 20 + 5 million | beside 0.2 million | empty, with no synthetic datanodes |
|---|---|---|---|
| load | 51 to 93 | 71 to 79 | 77 to 106 |
| seconds | 9.8, 12.3, 16.8 | 12.1, 10.4, 10.8 | 8.1, 9.6, 13.2 |
| the sequencer's µs for each task | 735, 876, 1,136 | 962, 613, 734 | 280, 301, 303 |
| bytes of batches for each task | 3,172, 3,160, 3,417 | 3,225, 3,351, 3,221 | 2,244, 2,250, 2,308 |
| commit p99, ms | 364, 233, 359 | 345, 189, 294 | 36, 47, 64 |
| longest write stall, s | 0.6, 0.5, 0.7 | 0.8, 0.6, 0.6 | 0.2, 0.1, 0.3 |
| small jobs' p99, s | 0.8, 0.9, 1.5 | 1.3, 1.2, 1.0 | 0.4, 0.4, 0.7 |

So the cost that the first attempt saw does not come from the number of files: a hundredth as many cost as much. It comes with the 500 synthetic datanodes, which report that they are full.
**Beside them commit p99 misses its 250 ms**, and we have not found why.

## `--resume`

It always killed the same datanode, which an earlier run had emptied, and then waited for a repair. It now kills one that holds a block of its files. The last column of the table is such a run.

## The first attempt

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

**The load of 20 million was stopped about halfway**, since the machine was needed. Its longest write until then took 0.5 s, so the 15 s of an earlier run did not recur, and was not explained.
The cluster was started again 12 minutes later, and measured with `--resume` at the 9.5 million files that were known to be whole. Its bytes a file include the files beyond those.
Catching up took 3.4 and 3.9 s a million, as on the quiet machine. We did not measure an uncached store again.

**The failover of 6.8 s was not explained then.** The view was active 3 ms after the loss, and the new coordinator began to serve 6.5 s later. It had been running for half a minute, and the first listing had taken 2 s, so we suspect reads from a cold store.

With `--resume` the benchmark then waited for a repair, since an earlier run has already lost the datanode that it kills. We ended the wait by raising some files' copies.

### A night beside 9.5 million files

Eight real datanodes were added, and the synthetic ones went on reporting. Nights took turns with those on an empty cluster, at loads of 50 to 70. Every output was right. The third on the empty cluster was stopped.

| | beside the files | empty |
|---|---|---|
| seconds | 15.9, 14.1, 18.9 | 8.0, 7.7 |
| the sequencer's µs for each task | 601, 522, 1,098 | 272, 219 |
| bytes of batches for each task | 3,395, 3,168, 3,333 | 2,222, 2,098 |
| longest write stall, s | 2.1, 0.9, 0.8 | 0.1, 0.5 |
| small jobs' p99, s | 3.8, 2.0, 1.2 | 0.3, 0.2 |

**The night took twice as long.** The larger cluster also had 500 more datanodes, and had just ended a load, so this does not show how much the files alone cost. One night beside 10 million empty files had taken 9.5 s.
