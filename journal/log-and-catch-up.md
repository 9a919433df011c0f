# The log on disk, and catching up

## The problem

In `verify/model/`, a message carries a whole log, and "replace the log and its epoch" is one atomic step. A real log is too long
to send, is trimmed, has a store behind it that cannot undo a batch, and sits on a disk that tears writes and fills up.
Each of these gaps is a way to break a protocol that has been checked. Unless it has numbers, what follows is reasoned,
not measured.

## Where do two logs agree?

Each batch keeps the epoch in which it was first prepared. An epoch has one coordinator and one installed log, so a
position with that epoch (a *mark*) names the whole log up to there. A namenode reports two marks: its last batch, and its
last decided one. Whoever holds either sends what follows it. Agreement takes no search and no second round trip.

Positions alone would do for decided batches, as long as no more disks are lost than we allow. We compare marks anyway,
for the day when more are: a namenode that returns from another history would otherwise fetch "everything after 1,000,000",
apply it to the wrong store, and be admitted. Now its mark is unknown, and it is sent a checkpoint.

## Installing a log atomically

| option | why not |
|---|---|
| cut the file, append the tail, then write the epoch | a crash in between leaves the old epoch on a log that lacks its votes |
| write the epoch first | a crash leaves the new epoch on the old log, which then outranks logs that are right |
| write a new segment and rename it in | works, but costs a file and a folder sync on the path of every failover |

Chosen: the log is only ever added to, and has one kind of record, the *splice*: the mark that it follows, its batches,
and the log epoch. A vote, an install and a step of catch-up are all splices. An install is then one checksummed record
and one fsync.

That also settled corruption. Every prefix of the records is a log that this namenode once had, so a torn or rotten
record leaves an *older disk*, which the protocol already allows for. There is no need to tell a torn tail from rot.
A test damages a log at each byte in turn. If what is left does not reach the store's position, the log is dropped, and
counts as an empty disk.

A restart never appends to an old segment. Of records that shared an fsync, a crash may tear the first and keep the second;
writing over the first would bring the second back.

## Zeros ahead of the log

Appending changes a file's size, so on ext4 each fsync waits for the filesystem's journal, which datanodes keep busy. We
compared that with writing over zeros, laid down 1 MiB at a time. Two scripts ran side by side for 6 s, each writing
4 KiB and calling fdatasync, on a virtual disk that many compilers were also using, so the figures are noisy:

| also running | log | syncs | median | p99 | longest |
|---|---|---|---|---|---|
| nothing more | append | 458 | 1.6 ms | 180 ms | 240 ms |
| | zeros | 755 | 0.5 ms | 137 ms | 219 ms |
| 24 writers of synced 1 MiB files | append | 186 | 15.8 ms | 198 ms | 313 ms |
| | zeros | 428 | 4.9 ms | 101 ms | 683 ms |

The median is three times better, at the price of writing each byte twice. The longest wait was not better. Zeros also
make a full disk show before a record is half written. Reusing old segments would save the second write; we have not tried it.

## Catching up without making a rank lie

A log's rank is (log epoch, length), and a view change takes the best. The tempting way to catch up is to copy the
coordinator's log, epoch and all. Halfway through, that node has the newest epoch on a short log, and would beat a node
that holds every decided batch under the epoch before. The other tempting way, cutting one's undecided tail before
fetching, throws away votes that may be the only other copy of an acknowledged commit.

So catch-up adds only decided batches, cuts only what a decided batch contradicts, and never raises the log epoch. If the
result is not a prefix of that epoch's log, a later view has been active, and any group holds a log that outranks it.
A node that learns a batch this way also gives up its seat, or it might repeat a yes for a position that now holds
another view's batch.

Each namenode keeps its last 8 MiB of decided batches in memory. A node that lacks no more than half of those is admitted,
and gets the rest with INSTALL; so a node that was only restarted fetches nothing. Further behind, it fetches from the log
on disk, 2 MiB at a time on a connection of its own. Further still, it fetches a checkpoint, and the source holds its log from
that position meanwhile.

A proposer can be behind too. We considered letting only the best log propose, which keeps batches out of SEAL replies.
But the best log may be on a full disk. So a reply carries what the proposer lacks, if that is in memory; if not, the
proposer gives up, catches up like anyone else, and tries again.

The store and the log cannot be replaced in one step. Before a checkpoint goes in, its mark is noted in a small file; a
restart that finds the store at that position carries on from the mark.

## How much log to keep

At first we kept 64 MiB beyond what the store needs. On 500 machines that was less than five seconds of commits, so a paused
name-replica needed a checkpoint, which for 100 million files takes half an hour.

| option (reasoned, not measured) | why not |
|---|---|
| always keep some GiB | a restart reads the whole log, so every restart would pay for them |
| keep them while the view lacks a namenode | for one that is lost for good, they are kept for nothing until it is replaced |

Chosen: each namenode keeps its log from where every other last said that it was. It gives up on one when that would take more than
4 GiB, two million batches, or as much of the disk as is still free; and then lets it all go, since part of it is no use.

The logs of that night showed two more faults. While the one that was behind fetched its checkpoint, it proposed a view 53 times, each
of which could only fail, and during each of which it would have thrown away what it had fetched. A namenode that has missed a view now
fetches first. And it chose its source as the peer with most decided, which changes with every heartbeat and favours the coordinator; each change
cost a new connection. It now keeps to one member, and not the coordinator if it can help it.

We paused a name-replica while `bench namespace` loaded files flat out (9e35912, one run each, at a load of 45 to 63 on 32 cores):

| away | log kept | the load meanwhile | a member again after |
|---|---|---|---|
| 10 s | 60 MiB | goes on | 1.9 s |
| 25 s | 87 MiB | stopped | 4.7 s |
| 30 s | 168 MiB | stopped | 15.1 s |

We had meant to fetch several pieces at once, but the threads that fetch took 2% of the profile. The rest is the store applying and flushing, so a namenode
catches up as fast as its store can take batches, and only by that margin faster than the others commit. With a store as small as the third row's 460 MiB a checkpoint
would probably have been sooner; we do not choose between them by size. Another member restarted on that log in 0.15 s.

## Catching up under load

Under the work of 500 machines a paused name-replica was still behind after 10 s. So `bench namespace` now does its recoveries while 512 callers commit flat out (`18aac1c`).
They create files and remove them a few seconds later, since creating alone would have doubled a namespace of a million during the test. That showed three faults at once.
All figures below are from one machine that other work kept busy, at times very, and a slow joiner is a control group's limit on its processor time or its disk.

**A joiner on 0.6 of a core never caught up.** After a pause of 10 s at a million files it was 4,000 batches behind, and 110 s later 39,000. One with no handicap was about twice as fast as the load, and got there.

| option | |
|---|---|
| make the store faster | it speeds the others up too, and helps no slower machine (reasoned) |
| hold commits back for a share of the time | with thousands of callers the pipeline fills meanwhile, and a pause delays batches without lessening them (reasoned) |
| one batch for every two that the joiner learns | batches grow when they are held back (reasoned) |
| half as many *bytes* as the joiner learns | chosen: [`yielding.rs`](../crates/meta/commit/src/yielding.rs). Heartbeats say how much it has learned |

So the lag shrinks by half of the joiner's speed, whatever the load. Nothing is held back for more than 0.5 s, nor at all for a joiner that is stuck, is in back-off, or has less than a third of the load's speed.
That one would slow commits as much when it was a member. The load is only known when nothing is held back, so one second in sixteen is left free.

We got the judging of a slow joiner wrong twice, and both times a real run showed it after the scripted tests had passed. It learns in pieces of 2 MiB, which come less than once a second.

- `c61a915` averaged about two seconds. A joiner on 0.2 of a core seemed hopeless half of the time, so it slowed commits and in 60 s gained nothing. `e5012e5` takes eight, and keeps to a decision to yield.
- That forgot a joiner's past whenever it seemed stuck. One on 0.12 of a core then looked fast after every piece, and was yielded to every three or four seconds while it fell further behind. `ef8a573` remembers.

Each left a test. In the second, commits went at 60% of flat out before the cure and 100% after. **The threshold is still not sharp.** At `ef8a573` a joiner on 0.12 of a core had about a third
of the load's speed, was yielded to seven times in a minute, and lost ground.

With 500,000 files and a joiner on 0.6 of a core, alternately. The machine's load swung between 50 and 1,200, so this is poor evidence; † marks where that had starved the callers.

| seconds until it is a member | `18aac1c` | `e5012e5` |
|---|---|---|
| after a pause of 10 s | 0.5†, 52, **not in 100** | 29, 1.2†, 37 |
| from empty | 39†, **not in 100**, not tried | 19, 12, 22 |

Each program stalled a write for 3.5 s in one of these recoveries, at a load in the hundreds or more. At a million files, one run each:

| joiner | program | after the pause, s | from empty, s | commits a second before, and during each | longest stall, s |
|---|---|---|---|---|---|
| 0.6 of a core | `18aac1c` | **not in 120** | not tried | | |
| | `c61a915` | 21 | 55 | 32,000; 16,000; 21,000 | 0.13 |
| | `ef8a573` | 12 | 49 | 20,000; 16,000; 20,000 | 0.31 |
| a disk of 20 MB/s | `c61a915` | 5.6 | 111 | 35,000; 18,000; 17,000 | 0.46 |

Once it was a member, the one with the slow disk held commits to 8,000 a second and was not evicted. So yielding can bring in a member that slows everyone; we prefer that to having no spare.

With no handicap yielding showed no gain. After a pause of 10 s while files were loaded flat out, `18aac1c` took 1.8, 1.6 and 6.7 s and `e5012e5` 3.8, 7.1 and 5.4, alternately, as the load fell from 435 to 74.
In two troubled nights on one machine nothing was held back.

**Admitting a joiner stalled writes for 1.8 s.** From the code: its log had run 16 MiB ahead of its store, which is where a namenode stops writing, so its answers to SEAL and INSTALL waited for the brake.
It now fetches only when its store is within one piece of its log. A joiner on 0.2 of a core, with the machine at a load of 150, still took 1.7 s over that change of view, and **a write waited 2.1 s**. We did not find out why.

**A checkpoint's source grows.** redb reuses no page that was freed after its oldest reader began, so while the checkpoint is read every flush takes new space: 40 to 60 MB a second at a million files, and 100 at ten million.
The space is reused afterwards, but the file did not shrink. **This is only eased.** Pages are now fetched while earlier ones are stored, which took the checkpoint of a million files from about 30 s to 17, and the growth from 1,330 MiB to 680 (one run each).
The source's one scanning thread is now the limit. Copying the database's file as it lies should be ten times quicker, but would tie catching up to redb's format and its rules for freeing pages, where the simulator cannot look (reasoned, not built).
[It has since been built](frozen-files.md), in a way that needs none of those rules.

## A full disk

Writes are pipelined, so the state machine's log is ahead of the disk. It keeps two: what the disk will hold, and what it
holds. Votes and SEAL replies come from the second, and when the disk fills the first falls back to it.

Our first version also gave up its seat at that moment. Random testing found the hole (seed 122): a coordinator votes for
batch 1, fills its disk on batch 2, then decides batch 1. Without a seat it ignored its own COMMIT, the others applied it,
and it confirmed a read that lacked it. It now stops voting but keeps applying.

## Figures

`cargo run --release -p pactfs-replica --example commit_times`: three namenodes and two arbiters in one process, with TLS and
fsync, and 4 KiB batches. One run, at a load average of 73 on 32 cores, so these are far from the machine's limits.

| | a second | median | p99 |
|---|---|---|---|
| commits, 1 at a time | 773 | 0.96 ms | 6.7 ms |
| commits, 16 at a time | 7,832 | 1.5 ms | 7.0 ms |
| read confirmations, 1 at a time | 3,794 | 0.18 ms | 3.2 ms |
| read confirmations, 512 at a time | 735,000 | 0.52 ms | 4.5 ms |

A namenode that had missed 2 s of such commits was a member again 190 to 235 ms after it returned.

## Known gaps

- A batch must fit one frame, so it is limited to 32 MiB.
- A checkpoint starts again if its connection breaks. Its source needs [room for the pages that it overwrites](frozen-files.md) and for its log, until the copy ends.
- A joiner with less than a third of the load's speed waits for the load to ease.
- Rot in the log is found at start, or when a peer fetches that part. [A scrub](bugs/scattered-rot-erases-filesystem.md) now looks for it in between.
