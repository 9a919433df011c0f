# One live node for a file's writers

## The problem

A node stood for one version of a file, for writers too. A mount could so have several writable nodes of one file, and a node that another client had overtaken could only be refused.
A store to a mapping cannot be refused, so the mount searched `/proc` for mappings and kept the lease if it found one. Five bugs came from that guess, and five more from ordering the edits of sibling nodes.

## The rule

A file's writers share one node. It takes edits in place only under the lease, and moves on to the newest version first. If a descriptor that has never locked can write it, it also has pages only under the lease.
A recall writes those back, drops them and commits. The next touch waits for the lease.

## How to take the pages away

| way | outcome |
|---|---|
| `FUSE_NOTIFY_INVAL_INODE`, skipping the ranges of held `READ`s | A model in C did this, and lost no store. We did not use it: the call waits uninterruptibly for our own answers and keeps the device open, so a mount that is killed during it would hang for good. That is by reading the kernel, and was not tried. |
| The door's purge, answering any `READ` that blocks it and going round again | The purge covers the whole file, so the `READ`s that are held at the end of one round block the next. No round is ever clean. |
| **The door's purge, answering the highest held `READ`, and then proving that its pages have gone** | Chosen. The purge goes upward, so if it is blocked at all it has not passed the highest. The proof is a read-ahead by the door: the kernel asks for exactly the pages that it lacks. |

The model took writes "to the last" and went round again, which never ends beside a steady writer. We take the kernel's lock on the file instead, by leaving the door's `FSYNC` unanswered. That also closes a race
in which a `write` has copied its bytes into a page, the page is dropped and read again, and only then the request arrives.

## Wrong guesses

- **A `FUSE_NOTIFY_STORE` of no bytes does not raise the size.** We expected a way to do that with no lock. Every append after a move failed. The size now comes by a `stat` of the door's, under the kernel's lock if that can be had, and programs' stats wait for it.
- **Not every write should move its node.** `RWF_APPEND` reaches us as a write at the old end, and would overwrite another client's confirmed append. So a write that begins there is refused if it would cover bytes other than zeros.
- **A live node's appends need the lease too.** At first they went without, as other appends do. Beside two appending mounts, mappers then died of `SIGBUS` in one of six runs, and a recall once timed out.
- **Descriptors that lock must not become live.** They rely on what they read under their last lock. Their writes are refused as before.

## Turns

A holder used to keep the lease until it had not written for 10 s. Now a turn ends after 200 ms without a call, or a second after the recall. The pause keeps a small rewrite whole.
A program that writes under a lock on the file keeps the old 10 s, since another's write beneath its lock would fail it. Neither figure was tuned.

## A log's followers

The kernel picks an append's offset before it asks, and shows the bytes there. We looked for a way to keep readers and appenders on one node:

| way | why not |
|---|---|
| Mend the page before the size rises | A reader that already holds the old page copies from it up to the new size. |
| Give such a node pages only under the lease | Every other mount's append would wait for a follower's turn, and appends of whole pages make pages unasked. |
| Pass each append through a private inode, and repeat it on the shared one under the lease | The same waits, and a thread for each append. |

So they have different nodes, and the reader's shows only what has committed. The cost is on one mount: a read at the end makes the mount's own appends commit, and each open beside an appender takes a second lookup.
At first `cat` could chase a steady appender for good, since each catch-up took long enough for more to be written. So a reader that has been outrun pauses the appenders for its next catch-up, and for 20 ms more.
A seek to the end has the lock that the door needs to grow the node, so it waits 250 ms and then moves the node the other way, which drops its pages. After the file has been removed, the door repeats each append on the readers' node.

## Promising no more than a disk

A reader that took no lock used to hold back its neighbour's lock, with a detector of deadlocks among such waits. A lock that was made exclusive compared two versions at each write. Both refused sound programs,
to protect ones that go wrong on a local disk too. Both are gone. The check that no move changes locked bytes stays.

## The checks

- Four processes on two mounts increment one mapping with no lock, on 1, 256 and 4,096 pages, and beside `pwrite`, `ftruncate` and `fsync` on both mounts. No increment is lost (`mount::counters`).
- The mount's model now requires that a descriptor which can write in place, and has never locked, always shows the newest bytes. It no longer excuses `ESTALE` for a reader beside appenders alone.

## What is left

A page can still be had without the lease in four ways, and a store to it is then refused at its commit: the descriptor has locked before, it has `O_APPEND`, another mount had both the lease and a lock at the touch, or the lease was broken during a pause of 20 s.
