# The mount

Unless it says otherwise, every figure is from a 32-core virtual machine that was compiling and testing other things (load 70 to 120), with all nodes on it.
Choices without figures are reasoned, not measured.

## Large reads and writes: at first the target was met only for writes

[The last section](#reaching-half-the-librarys-speed) has the present figures.

The aim was half the client library's speed. On so busy a machine a FUSE request is mostly three waits for a core, so we also ran
cluster, mount and benchmark under `chrt -r 1`, to stand in for a quiet one. `pactfs bench mount --scale 0.5` at fc0d1ab, MB/s, two runs:

| | library write | mount write | library read | mount read |
|---|---|---|---|---|
| 1 file, real-time priority | 425, 466 | 423, 453 | 3,840, 3,049 | 899, 976 |
| 8 files, real-time priority | 489, 486 | 448, 474 | 5,230, 4,621 | 2,065, 2,174 |
| 1 file, ordinary priority | 283, 287 | 114, 132 | 369, 473 | 177, 195 |
| 8 files, ordinary priority | 348, 377 | 181, 164 | 663, 603 | 386, 357 |

Given cores, writes are level with the library, since both wait for the disk; without, they are about half. **Reads are a quarter to a
third of the library's for one file, and 40 to 47% for eight.** Nothing has been measured on a quiet machine.

We expected the round trips to be the limit, and direct I/O to lift it. One reader of a 200 MiB file, real-time priority, median of five;
`pactfs cat` read it at 1,375 MB/s:

| MB/s, by size of read(2) | 1 MiB | 128 KiB | 8 KiB | the reader's own CPU |
|---|---|---|---|---|
| page cache, the kernel's usual 128 KiB read-ahead | 744 | 757 | 734 | 75% |
| page cache, 4 MiB read-ahead | 965 | 1,054 | 949 | 64 to 87% |
| direct I/O (2c61f3b, `PACTFS_MOUNT_DIRECT=1`) | 1,029 | 568 | 51 | 25% |

With the page cache the *reader* is nearly out of CPU, presumably allocating and filling pages, so about 1 GB/s is one thread's limit
here whatever we do. Direct I/O did no better with large reads, and was 14 times slower with the small ones that zlib makes.
We **kept the page cache**, and widen its read-ahead to 2 MiB where we may, which is as root; the first table has that.

We have since stopped widening it, because the kernel reads as much around every page fault. With 1 MiB, 100 lookups in a mapped table fetched 96 MiB, and with the usual 128 KiB they fetch 14.
That costs a cold sequential reader on root's mount about 12%: a median of 408 MB/s against 464, in five alternate runs of the development build on a busy machine.

Not tried: pushing pages into the cache from our own threads (`FUSE_NOTIFY_STORE`), which would take that work off the reader. A push
waits for any page that a pending read has locked, so a mount killed at that moment could wait for itself for good. We have since taken to
[answering a read whose bytes are at hand](read-regressions.md) on the thread that received it.

## Paths and inodes

The kernel names files by number, and our operations name them by path, because permissions and conflicts follow paths. Remembering
paths alone lets a write land in whatever has since taken the name. Operations by inode would need a second way to check rights, and
rows for files that are open but removed. We added one operation instead, `Expect { path, inode }`, at the head of each step. The price is
that a writer gets `ESTALE` if *another* mount renames its file. `Expect` also lets an owner write whatever the mode, as NFS does: git and tar
create read-only files and then fill them.

## Files removed while open

An open file on an everyday mount is read in a transaction that never commits, so its blocks stay whoever removes it. After a removal
it is also *written* there. NFS's rename to a hidden name would show to others, and be left by a crash. A mounted transaction has no
second transaction, so it does rename; nobody else can see that, and the name is removed before the commit.

## What the kernel may cache

No names, so that a commit is seen at once: a stat two folders deep took 3.8 ms on the busy machine, and making a small file 24 ms. Stats for
20 ms (since then, in transactions only), or every read(2) would ask the coordinator. No write-back cache, under which the kernel trusts its own size over another mount's.
Folders' names could be cached safely, since `Expect` catches a stale one; that is the next thing to try for deep trees. ([That was wrong](mount-speed.md#names-the-promise-was-kept-and-the-rows-were-lost).)

## Nothing stays mounted

`fusermount3`'s `auto_unmount` does not serve. A worker's warden kills that helper with the rest of the task, a task's account cannot run a
set-uid program, and before 3.15 (Debian 12 has 3.14) it fails for ordinary users. So `run --mount` uses a mount namespace, which the kernel
clears away itself, and the everyday mount leaves a shell waiting on a pipe. Rereading the code, we found that in a user namespace the kernel
would refuse to write files whose owner has a local number but no mapping there; a transaction now shows every file as its user's.
Running the tests as an ordinary user found one more such file, in nine failures: until it has asked, the kernel takes the top folder to be
root's, so a command whose first act was to make something there was refused. A child now looks at that folder before the command starts.

## What was tried on it

The tests compare both mounts with the local disk under tar, rsync, git and fio (verified random writes, by `pwrite` and `mmap`); run bwa, samtools and
bcftools in transactions; and kill coordinators, a datanode, the mount and a worker. By hand, once each:

- A Snakemake 9 workflow of bwa, samtools and bcftools, with temporary and protected outputs, gave the same calls on the local disk and under
  both mounts (11 s, 14 s and 14 s, all at once), and then found nothing to do.
- SQLite in WAL mode, on one everyday mount, passed its integrity check.
- An everyday mount was paused for 24 s. An open reader carried on; a file with uncommitted writes failed at `close`; new files worked.
- As an ordinary user, the everyday mount was gone after both SIGTERM and SIGKILL.

## What a review found

Twenty processes recorded their calls through two everyday mounts for 36 s, once, while the coordinator and a datanode were killed and paused, apart
and together (load about 50). Of 15,558 operations none got `EIO`, the slowest took 1.0 s, and nothing confirmed was lost. But:

| | seen | cause | now |
|---|---|---|---|
| a growing file read wrong | 201 of 1,102 reads. With no faults, zeros at its end in 0 of 357 for a lone reader, and 56 of 339 beside a loop of `stat` | reasoned: the kernel pads the last page with zeros, and another's `stat` raises the size before the reader copies it | fixed from Linux 6.6; see below |
| an append in two parts | 76 of 2,529. With no faults, 0 of 438 with one writer on each mount, and 39 of 525 with two | reasoned: the kernel splits a write at a page, and another's `close` commits between the parts | fixed from Linux 6.6; see below |
| a stale size | 1 of 3,713 stats, 5 ms after the commit | see the next section but one | fixed |
| `ESTALE` from `open` of a file being replaced | 2 of 3,235 | the kernel tries only twice | fixed |

Reading the code found a loss of confirmed data. A file that one mount removed while open became private there, even if another mount had just
linked it; whoever then opened the *new* name on the first mount wrote to the private copy, and `fsync` succeeded (14 of the 16 races in which the link won).
Having the removal itself report the count of links was not enough, since that count is not validated. A private file's node is now also retired, so
no name leads to it. Run again after that, the race lost 0 of 17, and the record showed the same four faults and no other.

`pactfs bench mount` at load 50, once: writes 213 MB/s against the library's 551, and reads 482 against 1,311. Neither is half.

## Direct I/O after all

A wrong byte outweighs a slow read, so the everyday mount now uses direct I/O wherever the kernel can also map such files, which is from
6.6. A transaction's mount keeps the page cache, since nobody else changes its files. The reviewer's record, run again unchanged under the
same faults, once: 0 of 1,204 reads of the growing file were wrong, 0 of 3,223 appends were split, and nothing else failed. It showed no
stale size and no `ESTALE` either, but those were rare before and we changed nothing aimed at them, so they stay listed.
The price is the slow small reads measured above. Serving them from a page cache that only ever holds whole pages is what we would try next.

## The last four faults, and a fifth

Each test below makes its race hundreds of times, on Linux 6.18. The first three failed on the code before, at the first try.

**A write confirmed and lost.** A file removed while open becomes private if that was its last link, and we asked a `Stat` in the
removal's own transaction. Counts of links are outside the snapshot and are not validated, so a link that committed in between went
unseen: the test lost confirmed bytes in its third round. We considered validating every count that is read, which would make `stat`
conflict with `link`; and an operation that fails at once on a wrong count, which a replay after a failover could answer differently.
`ExpectLastLink` instead does nothing until the commit, which it refuses if the file would live on. The mount then removes the name
without making anything private. Retiring nodes, the earlier patch, is gone.

**A stale size** had three causes, found by reading the kernel and our code. Of two stats in flight the kernel keeps the one answered
first, and served it for 20 ms; an everyday mount now lets it keep none, at the price of a second request for each `stat`. Our own
record of a file could go backwards, since lookups ask without its lock; one that disagrees with the record now asks again under the
lock. And uncommitted writes showed the size that they had begun from; it is now worked out over the newest.
A wrong guess: voiding the kernel's stat at every `open` also voids other processes' answers in flight, and `lseek` to the end came short.

**`ESTALE` from `open`.** We used to let a node turn into whatever had its path, if nobody had it open. That failed for writers, and
could give the wrong file to someone who had come by another hard link. Now the first try fails honestly, and the lookup of the
thread's second try opens the file for it. Pinning at every lookup would be simpler, but `find` would hold a transaction for each file.

**Old kernels** now get direct I/O too, and so lose shared mappings. We have no such kernel; we ran the tests once without asking for
the capability that 6.6 added, and all passed but fio's shared mappings.

**The fifth.** Direct I/O does not cover `sendfile`. Three processes copying a growing file, beside a loop of `stat`, got zeros in 73
of 635 copies, and one copy lacked a commit. We could not refuse such reads, since they look the same as a mapping's. Giving a grown
file a new node would split its locks. So the mount has the padded page dropped before it tells of a larger size. That alone voids the
very answer that tells, and the kernel kept the old size; storing no bytes at the new end does not raise it either (copies came out
empty). Storing the real last byte does. This is the `FUSE_NOTIFY_STORE` that we had shunned for fear of a hang when killed: we now
prefer a rare hang that shows to zeros that do not.

**A folder that another had moved could not be renamed**, as the independent check found (`ESTALE`, 15 times in 2.5 minutes). Shown a
folder that it has in another parent, the kernel moves its entry, but only *tries* the rename lock, which the asking `rename` holds.
Having it drop the old entry first would wait for that same rename. So a folder now has a node for each parent that it is found in.

The same check once saw `EIO` from a `close` that met a failover. A refusal that is repeated to a new coordinator has lost its reason,
and reads as a conflict; the mount now looks whether the file has gone, and says `ESTALE` if so. That was reasoned from the log. Its test
needs no failover, only a connection that breaks before the refusal arrives, and gives `EIO` without the mending.

## Reaching half the library's speed

With direct I/O the kernel sends one request at a time, so a lone reader's speed is one over a sum: waking the receiving thread, waking
a task's thread, copying, and waking the reader. A buffer that is not aligned to a page makes two requests of each MiB. We guessed that
fetching was too slow or the threads too few. Neither: a trip took 160 µs with no bytes to speak of, and the copy about 600 µs for
each MiB, a third of it in finding our pages one by one.

One reader of a file in memory, on a busy machine (load 50 to 170) under real-time priority. MB/s, the median of five; two figures are two
trials, and differences under a fifth are noise:

| by size of read(2) | 1 MiB, unaligned | 8 KiB |
|---|---|---|
| every request a task, two receivers (67d0ed7's way) | 1,028, 1,116 | 46, 46 |
| answered by the receiver, of two | 1,376 | 92 |
| of eight | 1,111 | 80 |
| of four, each staying awake for the next | 1,419 | 104 |
| one receiver, staying awake | 1,812, 1,579 | 205 |
| that, with huge pages | 2,320, 2,208 | |
| one receiver that sleeps, pinned to the reader's core | 2,231 | 334 |

More receivers were *slower*, presumably since the kernel wakes the one that has slept longest. Pinning is best for small reads, but
takes pinning the reader too. One receiver that served everything gave eight readers only 1,969 MB/s, against 3,400 or more with tasks,
so it serves a transfer only while there is no other. It stays awake only if the last transfer came within 0.5 ms, so a program that
computes between reads costs nothing. Reads that fill the page cache, as under `run --mount`, stay tasks: serving them on the receiver
made no difference (940, 876, 970 MB/s against 943, 946, 937). The variants were switches in trial builds, and were not kept.

On a quiet machine, alternately, `pactfs bench mount` before (67d0ed7) and after (bcef336); the mount's share of the library's speed:

| | reads before | reads after | writes before | writes after |
|---|---|---|---|---|
| one file, data in memory | 57, 51, 51% | 66, 70, 69% | 62, 55, 58% | 90, 85, 83% |
| eight files, in memory | 76, 81, 84% | 76, 77, 96% | 97, 97, 95% | 96, 103, 95% |
| one file of 64 MiB, on disk | 55, 60, 58% | 83, 70, 78% | 77, 82, 82% | 100, 90, 116% |

So on a quiet machine the old code had just reached half already; nobody had measured it there. The margin depends on the library:
on the busy machine under real-time priority that read at 3,700 MB/s, and the new mount got 45 and 47% of it, up from 33%.

Not built: serving read(2) from the page cache, filled from several threads. It is the only way we know past one thread's copying, and
to small reads at memory's speed. But it would put every read at the mercy of the two gaps that mappings and `sendfile` have.

## Trying to provoke what was left

The documents listed one suspicion, from reading: `filemap_splice_read` takes the last page and only then reads the size, and we may
drop the one and raise the other in between. We set threads to `sendfile` the end of a file without pause while it grew by 7 bytes at a time,
beside loops of `stat` and `chmod`, some of them starved by a low priority on a busy core. Linux 6.18.44, built not to preempt itself; load 55 to 105.
**The suspect never showed, but three faults that we had not suspected did.** The causes are reasoned from the kernel's code and from which loop had to be there.

| beside the copying | copies with zeros, before | cause | after |
|---|---|---|---|
| growth by another mount, and `stat` or starved readers | 0 of 20 million, in 13,700 growths | the suspect | 0 of 10 million, in 4,400 |
| that, and `chmod` | 65,313 of 6.7 million | its answer holds a size, and we had not mended before it; nor before `link`'s | 0 of 7 million |
| uncommitted writes on the same mount, and `stat` | in 5 runs of 5; in 0 of 3 without the `stat` | a `stat` overtook the write's answer and so raised the size itself, after which the kernel zeroes the rest of the page in place, and by then that held the next write | in 0 of 7 runs |
| growth by another, `stat`, and a starved `chmod`; with the two above mended | 11 of 5.7 million | the kernel takes `chmod`'s size even if it has heard of a larger since, and zeroes the difference | 0 of 11 million |

Each "after" is from the build that mended that row, or a later one. Of the two new tests, `chmod`'s failed on the old code 3 times in 3, and `stat`'s once in 3.
Now no answer is the first to tell of growth, so a `stat` commits the writes to a file that has been mapped or sent. And after an answer
that the kernel cannot disregard, we wait a second before raising the size of such a file. **That wait is slack and no proof.** We looked for a
design that needs none, and reasoned each away without building it:

| | why not |
|---|---|
| write the new bytes into the page that a reader may hold | `FUSE_NOTIFY_STORE` raises the size before it copies, and cannot reach a page that an `open` has dropped |
| refuse to fill the last page | `sendfile` and a mapping send the same request, and `git` and every program that is run would get `SIGBUS` |
| tell those apart by `/proc` | `syscall` takes the right to trace; `maps` takes a lock that the faulting thread may hold; and a mapping's page serves `sendfile` too |
| a new node for a file that has grown | splits its locks, and a write raises the old node's size anyway |
| wait until the kernel is done | a reader holds no lock. A `chmod` holds the inode's, but the only notification that takes it first takes the folder's, which a waiting lookup holds |
| the write-back cache, under which the kernel ignores our sizes | it then never learns of another mount's truncate |

The kernel has since taken `sendfile` past the cache for such files (`10bd6b329652`, proposed for 6.18's stable series in November 2026). We have not run that.

**The hang on `SIGKILL` was real.** With the datanodes paused it takes a `sendfile`, a write beyond the page that it waits for, and the kill. The thread that drops the page
waits for the read, past any signal, and its open device keeps the kernel from failing that read. The helper that unmounts waits for a pipe to close, which
takes the last thread's death. So a second helper hears of the *receiving* thread's death by `PR_SET_PDEATHSIG`, and aborts the connection if others linger.
We ran that as root, by `umount -f`; the ordinary user's way, through `/sys/fs/fuse/connections`, is untried.

## Closing the zeros by construction

Three hazards were left, each a thread that stalls in the kernel, and one was covered only by a wait of a second. Our checks could not see
them because a test cannot stall a thread there. The rule is now that **a node's size rises only when no stall could matter**, and a test can check that rule directly.
Otherwise the node keeps its size and is retired, and the next lookup makes a new one.

**The first try (2da80b1) rested on a wrong guess.** We took Linux 7.3 to have the commit that sends past the cache, and refused
a growing write only on older kernels. All tests passed. Then `cachestat` showed a page in the cache after a `sendfile` on this very kernel.
With the rule on, a log that one program followed and another had copied could not have been appended to.

A write raises its own node's size whatever we answer. So writers that cannot read are now kept on other nodes than readers: an `open` that lands
on the wrong one is told `ESTALE`, and the kernel's second lookup gets a node of its own. That costs two things, which is why we had shunned it. The mount
must serve locks itself, since the kernel keeps them by node. And a write must drop the pages of the file's other nodes. What is still refused
is a write past a padded page through a descriptor that could be sending that page.

**The second try stopped `tail -f`.** Run by hand beside a loop of copies, it printed 10 lines of 40. A copy made between two writes shared its node and froze its
size, and our test had always written first. Readers of a file that may still grow now get a node each. SQLite, with four writers and mappings, passed its
integrity check over the new locks in both journal modes.

Raising a size used to take a commit and a read of the real last byte, and made a padded page if that byte began one. We now send the
notification with an unreadable address: the kernel raises the size, and then fails to copy.

| reasoned away, not built | why not |
|---|---|
| refuse the page, not the write | a mapping would get `SIGBUS` whenever the file was also open for writing |
| a node for every `open` | shared mappings of one file would no longer agree |
| a grace period, as in RCU: wait until every runnable thread has slept or used some CPU | it refuses nothing, but scans `/proc` at each growth, and "some CPU" is slack again |

## One node for each file again

Several nodes for one file closed a race that nobody had seen, and opened losses that happened every time: each node had a size and pages of its own,
and the kernel writes at the one and writes back the other. [Six reproductions](bugs/write-at-end-overwrites-append.md) showed it. A file now has one node, so the kernel keeps
one mount coherent and serves its locks, and the mount deals only with what others commit.

| choice | why |
|---|---|
| drop all pages after any commit, our own too | a commit's answer does not say its position, so we cannot tell ours from one that came just after |
| keep a twin of each page, and commit what differs | the kernel writes back whole pages, and no invalidation can come before a commit that we have not heard of |
| commit those bytes by reading and writing runs in one transaction | byte by byte, an array of small integers would become an extent for each |
| wait up to a second for a thread that was told a size | to keep the old size until it had moved on is what made `lseek` to the end overwrite an append |

**The race in `sendfile` is open again**, as is the slack in that wait. The designs under "Trying to provoke what was left" still fail for the reasons given there, and
the only one that closed it kept an old size on some node, which loses writes. We chose the race that has not shown in 30 million copies.
