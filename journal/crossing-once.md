# A large shuffle crosses the network once

## The problem

[On 500 nodes](full-size.md) a sort of 100 GB took 77 s where the links allow 14, and sent 600 GB where 300 are needed. Its first reduce began 11 s after its maps had ended.
An attempt counts as begun only when it has its first input, so those 11 s were the fetch.

We found four ways in which that sort sent bytes twice. The sizes are reasoned from the code, since the run had no count for each.

| cause | extra bytes | change |
|---|---|---|
| It went through [relays](relays.md), though each reduce wanted 200 KB of each holder. | 100 GB | One rule, below. |
| A reduce that fetches by range was given the bytes between two indexed keys. An index has 1,536 keys, so that is 1.65 times its own with 1,000 reduces, and 7.5 times with 10,000. | up to 65 GB | The holder finds the exact bytes by binary search. |
| Every run was saved once the reduces had run for 30 s. | 100 GB, and 200 GB synced | Work must also have taken four times as long as the saving would: 100 s for 200 MB. |
| A holder that took 3 s to answer was told to save all of its runs. A slow machine then sent them twice. | 200 MB for each slow holder | It first gets as long as saving would take, up to 30 s. |

In the simulator, 34 workers that shuffle 31 MB now send each other under 1.0 times that, heads of messages included.

This is a sort of 1 GB in 159 maps on 40 workers of one machine, one run each. The bytes are those of the workers' own ports, by the kernel's count.

| reduces | GB sent, before | after | of that, pushed | from the last map to the first reduce, before | after |
|---|---|---|---|---|---|
| 40 | 0.98 | 0.98 | 0.98 | 505 ms | 9 ms |
| 160 | 1.83 | 1.14 | 0.98 | 417 ms | 12 ms |

With four reduces for each slot, a worker that has finished its own takes another's, and fetches that input again.

## When relays pay

A storage machine of that cluster moved 84 MB/s each way on 2 cores. Machines of 4 and 8 cores answered 16,000 to 20,000 round trips a second, so we take 5,000 for one that both asks and answers on 2.
A request is then worth about 16 KiB. We count a connection as one more request: a new one costs a few, but workers keep them for ten minutes.
A shuffle has relays if the requests and connections that they spare are worth more than its bytes.

| shuffle | holders | reduces | a reduce wants of a holder | requests and connections: direct; relayed | before | now |
|---|---|---|---|---|---|---|
| the quiet night's largest count of words | 181 | 268 | 4.7 KB | 81,000; 11,000 | relays | relays |
| its largest sort | 54 | 88 | 74 KB | 7,700; 2,600 | relays | direct |
| the large night's largest sort | 482 | 3,942 | 8.1 KB | 2,130,000; 161,000 | relays | relays |
| 100 GB | 500 | 1,000 | 200 KB | 750,000; 294,000 | relays | direct |

So by these counts the grid stays, for small pieces. **No run at full size has yet compared a night with it and without it.** If one shows no gain, the grid should go.

## Starting while maps run

| option | why not, or why |
|---|---|
| Start reduces early, as Hadoop does | They would hold slots that maps need, and each would have to hear of every map's end. |
| Homes pull runs as maps end | The scheduler would tell each of 500 workers of each map. |
| **Holders push to the homes of reduces**, as in Magnet | The scheduler sends one plan to each holder, and nothing depends on it. |

A pushed piece is keyed by its run's fingerprint and its partition, so a reduce cannot use one that the seal does not name. Pushes stay in memory. On disk they would double what a sort larger than memory writes.

A sort's split points are guessed when half of its maps have ended. That is 128 sampled keys for each part in place of 256, so by arithmetic the largest of 1,000 parts is about 1.3 times the mean and not 1.2.
The seal chooses afresh if the guess seems worse than 1.4. Sorted input is found out beforehand, by trying the points of one half of the finished maps on the other.

In the simulator, with six waves of maps on six workers, over 0.75 of the bytes are pushed, of the 0.83 that must move, and under 0.9 are sent in all.
We expect little of this on the test cluster, where maps take 6 s and sending uses the same cores. It hides the first wave's fetch behind maps that take minutes.

A wrong guess: we first gave no home to a worker of two thirds of the others' speed. It then took another home's reduce, whose input was sent twice. A worker now has a home unless it would also be refused the stage's last tasks.

## Saving in the background

A map of over 30 s used to save its run before it counted, and a run over 512 MiB went only to the filesystem. Now any run stays on its worker if the disk has room, and the scheduler orders the dear ones saved.
Before the seal that commits the map, as a draining worker always has. The scheduler decides, since a worker cannot tell whether the seal names its run. A save that meets the seal is wasted, and is ordered again.

## A map's spills are still merged

We meant to keep a map's spills as its run, and measured first. This is a sort of 1 GB on two workers, in core-seconds of the workers, two runs each, before any change.

| splits; reduces | with 16 GiB each | with 100 MiB each, a fifth of the data in all | ratio |
|---|---|---|---|
| 64 MiB; 8 | 6.3, 5.8 | 7.5, 7.3 | 1.22 |
| 256 MiB; 4 | 5.8, 5.6 | 6.9, 7.2 | 1.24 |
| 2 MiB; 4 | 6.3, 6.0 | 8.3, 10.4 | 1.53 |

The first two rows spill and merge in every map, and are well within the aim of 1.5. The dear row has no spills: its reduces have too many runs, which keeping spills would make more common.
It would also need a new stored format, and a fingerprint that does not depend on the worker's memory. So we did not build it.

We mended the dear row instead. A reduce merged 256 runs at a time through scratch files, and fetched for one run at a time. It now merges as many as get 64 KiB each, and fills the empty buffers of all runs together.
Run side by side on a busy machine, that took 5 and 9% from the dear row, and 1 to 3% from the others. There, four pairs gave these ratios to a sort in memory: 1.32 to 1.57, 1.32 to 1.41, and 0.93 to 1.19.
So one pair in twelve missed the aim. The files were on tmpfs, so no disk's speed is in these figures.
