# A hundred million files

## The question

The goals were that failover does not grow with size, that rates fall by at most half, that a namenode stays within 8 GiB, and that an empty one catches up under load in 5 s for each million files. **The last was missed: it took 10 s for each million.**

Three namenodes had a virtual machine each, with 8 cores, 32 GiB of memory and 24 GiB of free disk, and `bench namespace` ran on a fourth. The program was `efa4738`, built with the `quick` profile. Blocks were 1 MiB and synthetic. Every figure is from one run,
and the machines' speed wanders by a third. The column for one million is from three other machines of the same kind.

## Loading

It took 32 minutes, at 52,000 files a second from start to end, and no write waited over 0.31 s. The file grew by 212 bytes a file. After the first rates and a repair it had 21.4 GiB, or 229 bytes a file. No namenode had more than 2.2 GiB of memory, then or later.

With all 32 GiB it then gave 63,000 to 73,000 stats and 45,000 creates a second. A dead datanode's 900,000 copies were made again in 194 s, with the 30 s of grace, while other commits fell to 12,600 a second.

## A store larger than memory

We then took 20 GiB of each machine's memory away, emptied the kernel's cache, and restarted the namenodes. The datanodes had been away for longer than the grace, so the coordinator was also checking all of their copies meanwhile.

| | 1 million | 100 million, in 11 GiB | |
|---|---|---|---|
| stats a second, in rounds of 10 s | 64, 59 and 75 thousand | 40, 56, 62, 65, 75 and 72 thousand | 60% at first |
| creates a second | 42,500 | 33,800, and 25,700 in a later run | 60 to 80% |
| creates and removals a second | 21 to 52 thousand, 37 on average | 10 to 28 thousand, about 21 | 57% |
| a write's wait at a failover, s | 0.32 | 0.47 | |
| a restart until it is a member, s | 0.65 | 0.26 | |

Stats are limited by the one client and its network at both sizes, so that row says only that the namenode kept up. Files are drawn with a chance in inverse proportion to their rank; evenly drawn ones were not tried.
Of the failover, 0.23 s was the new coordinator's takeover. Failovers at 2 million files took 0.16 to 0.45 s, so we see no growth, but have only one at 100 million.

Once, two minutes after the cold start, a member stalled for half a second and was evicted. It was back in 12 s.

## Catching up

The network between these machines carried 122 to 131 MiB a second with nothing else on it, so a copy of the store could not take less than 170 s. The load was 512 callers creating and removing files flat out.

| try | the copy, s | in all, s | |
|---|---|---|---|
| 1 | 228 | 256 | The source had 2.4 GiB free. After 45 s its side file had taken 1.4, which left only the reserve, so **commits that add to the namespace were refused** and the load ended. |
| 2 | 370 | given up after 745 | The side file and the log were given another filesystem, by symbolic links. The side file took 3.8 GiB. Over half of the replay was still to come. |
| 3 | 301 | **1,037** | As 2, but the source now reads parts ahead of the requests. Commits went at about 21,000 a second during the copy and 11,800 during the replay, and no write waited over 0.32 s. |

The source's database was 21,949 MiB before the first try and after it. It grew by 102 MiB during the second, and by 28 during the third.

Where the seconds go:

- **The copy** is bound by the network, which the source shares with the commits. In the second try a part took 80 ms, twice as long as with no load, and we blamed the source's reading the side file between requests. Reading ahead gained a sixth, so that was the smaller part.
- **The replay** is bound by the flush. Replaying about 3.3 MB of log a second, the joiner wrote 36,000 pages a second, and its disk was busy for three quarters of the time. Each file of this load lands on another page of the table of names. The members are
  held to the same rate for the same reason, so the joiner is no faster than they are, and gains only because the coordinator [halves the load](log-and-catch-up.md#catching-up-under-load). So the replay took 2.4 times as long as the copy.

By that arithmetic a copy at 160 MB a second, twice what we got, would meet the goal, on a network that allows it; we had none. Failing that, a joiner could hold far more in memory before each flush, or be sent the pages that changed in place of the log. Neither was built.

At 2 million files, where the copy takes a second or two, catching up took [2.2 s for each million](frozen-files.md#figures).

## Not measured

`fsck` and a backup at this size, so the copied store was not compared with the others; the walk that a suspect page causes; a night on a namespace of this size.
