# What a commit's fsync waits behind

## The problem

With a million files being removed or listed, commit p99 broke its guard of 250 ms in six nights of nine on a disk, and in none on tmpfs.
That disk, which all nodes shared, slowed to 320 MB/s after a burst. We blamed the store: a copy-on-write B-tree, flushed by three replicas at once.

## Who writes

**The guess was wrong.** `/proc/PID/io` seemed at first to confirm it, with 3.3 to 3.8 GiB for the namenodes in one night. But with the datanodes' 5 that is twice what the disk
was given, presumably because a write of a few bytes is charged a whole large folio. The disk's own counters, while the tree is listed:

| | making the input | making the tree | the night |
|---|---|---|---|
| GiB written | 8.3 | 2.4 | 4.2 |

Second by second the disk's figure follows the datanodes', and in the seconds when it was full the namenodes were charged 4 to 70 MiB. So there was little to gain by
writing less: most of it is three copies of blocks. But 8 datanodes have 16 lanes for large blocks, each of which gave the disk up to 8 MiB at once. That is 400 ms of queue at 320 MB/s,
and a commit waits in it more than once.

The two machines that we then got did not slow down (one took 32 GiB at 2.5 GB/s), and on the first the old code's p99 was 30 ms. So **the slow disk below is an imitation**: a
control group whose `blkio.throttle.write_bps_device` is set to 320 MB/s when the night starts. It gave the old code the figures that the real one had.

## Two cures, each with a switch

- **Groups measured in time** ([`group_size.rs`](../crates/data/datanode/src/store/group_size.rs)). A lane takes as much as it last synced in 20 ms, from 512 KiB to 8 MiB. A fixed 2 MiB had
  [seemed to cost throughput](block-store.md#tried-on-the-way), and would be too little on a spinning disk (reasoned; we have none).
- **The store's flush in pieces** ([`checked_file.rs`](../crates/meta/store/src/engine/checked_file.rs)). Before each of redb's syncs, which all stay, `sync_file_range` writes its pages 2 MiB at a time.

A trial build of `884cf19` could turn each off. On quiet 32-core machines, in the order run, every output checked:

| tree | groups in time | pieces | commit p99, ms | longest stall, s | small jobs' p99, s | night, s |
|---|---|---|---|---|---|---|
| listed | no | no | **412** | 1.20 | 2.3 | 14.0 |
| | yes | yes | 206 | 0.64 | 1.0 | 14.0 |
| | yes | no | 206 | 0.67 | 0.9 | 14.0 |
| | no | yes | **616** | 1.50 | 2.4 | 14.7 |
| | 5 ms | yes | 193 | 0.60 | 1.1 | 13.6 |
| removed | no | no | **624** | 1.51 | 3.0 | 17.1 |
| | yes | yes | 216 | 1.18 | 1.2 | 13.7 |
| | yes | yes | 201 | 0.47 | 1.4 | 15.1 |

That is three runs without the groups and five with them, and not three of each variant. **The groups are the cure, and the pieces did nothing here.** 200 ms is not far under the guard. It looks like two of the
throttle's 100 ms slices, which a shorter queue cannot avoid; a namenode with a disk of its own would.

With no throttle the two cost nothing that we could see. Alternately:

| | neither | both |
|---|---|---|
| stream write, MB/s | 576, 905, 937 | 940, 970, 850 |
| storm, s | 1.56, 1.52, 1.55 | 1.55, 1.56, 1.44 |

The pieces stay for large flushes. While `examples/measure.rs` loaded 500,000 files at 320 MB/s, a neighbour's slowest fsync took 264 and 289 ms before, and 59 and 89 ms after (a busy machine).

We did not make chores or pruning yield. Each waits for its last batch to be decided, so a slow disk slows them already.

## A faster flush

Patch commits kept the one flushing thread fully busy: two fifths in reading the rows that it replaces, and the rest in redb. Since `884cf19` up to four threads share both.
redb lets one thread write a table, so each kind of row now has its own. And after eight new keys in a row the flush asks where the next old one is, reads nothing before it, and adds the run through a cursor.

| `measure.rs` loads a million files, alternately on a quiet machine | `6419303` | `884cf19` |
|---|---|---|
| files a second | 24,700; 28,500; 27,000 | 39,700; 34,900; 36,900 |
| CPU, s | 44, 37, 39 | 41, 47, 45 |
| disk a file, bytes | 1,320; 1,289; 1,287 | 1,189; 1,195; 1,190 |

We had hoped for three times, and got 1.4, for about a seventh more CPU. Sorting, redb's commit and the wait for the disk are still one thread's, and are now over half of a flush. We did not time the threads and
the cursor apart. With a cheaper sequencer too, [patch commits went 2.6 times as fast](patch-commits.md).

## A brake in place of a wall

At 512 MiB unflushed a replica stopped applying until the flush in progress ended, which had stalled writes for 3.5 s at 25 million files. Now [each step earns a pause](../crates/meta/replica/src/brake.rs) from half
of that on, in proportion to the last flush's cost. The wall remains behind it. `pactfs bench namespace`, with three namenodes sharing 100 MB/s, alternately on a busy machine:

| | `197fb5f` | `c363d1f` |
|---|---|---|
| longest stall in 50 s of loading, s | 4.11, 4.16, 4.56 | **0.41, 0.49, 0.50** |
| loading 700,000 files, s (two other runs) | 39, 39 | **49, 50** |

So where the disk is the limit **the load is a fifth slower**. The brake makes flushes smaller, so that more pages are written again, and the pieces may leave the disk idle between them; we did not tell those apart.
We kept it, since stalls have a guard and that rate has none. It was not run again at 25 million files.

A second reader saw that a braked replica, once elected, would pause its way through 16 MiB of backlog while everyone waited. The brake is now off during a takeover. [A test now holds that](commit-queue.md#a-takeover-and-the-brake).

## A size next to its inode

A stat read three leaves: the name, the inode and the size. Since `d60a6a8` a size's key is its inode's and one byte more, so they are still two rows, but nearly always in one leaf. Just after a restart, with 400,000 files, two rounds of 100 stats of random files
read 282 and 285 pages before, and 201 and 194 after. The first round, with the branches cold too, read 391 and 315. **The rate on a store larger than memory was not measured**; where the disk's reads are the limit, it should rise by about two fifths.

Both changes of layout make old namenodes' folders unreadable, and they are refused. Rows also cross the wire, so its version changed.
