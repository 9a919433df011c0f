# One node for a mount, until another client changes the file

## The problem

0.8.0 gave a log's readers a node apart from its appenders, so that they never saw an append in the wrong place. Each local operation then needed its own repair to reach them, and independent tests found eight that had none.
A writable descriptor could also keep old pages for good, by any of four ways of losing its lease. The mount's model missed all of these, because it copied the design's exceptions and always read past the end.

[The comparison](../verify/mount-model/like_a_disk.py) has no model. Its first version passed on the old program: descriptors piled up, and one idle writer in place makes all share a node.
With only a few kinds of descriptor in each sequence it failed for four seeds of four.

## Readers beside appenders

| option | outcome |
|---|---|
| Keep the readers' node, and commit each other edit before it is answered | Not built. `sendfile` and mappings would still be late. |
| Make such a node live, as for a writer in place | Not built. Each read would take the lease, and show other clients' rewrites. |
| **Share the node. Appends take the lease, and reads do not** | Chosen. It follows others' appends, and never their rewrites. A mount that only appends gives way at once. |
| Let that node grow through the door, as a reader's does | Not built. An append that meets a growth cannot be placed without misleading a reader. It moves on instead, which drops its pages. |

Two mounts made 900 short appends to a log that three programs kept reading on one of them. At a load of about 60 that took 22 s before, and 17 and 19 s after: single runs, and so only a sign that it is no slower there.

Steady appenders do pay. For 20 s two mounts each had one that kept the log open and one that opened it for each line, while readers compared all that they read with the saved log. The load was 140, and the new program a test build, which the old was not.

| | appends on the readers' mount | on the other | wrong reads |
|---|---|---|---|
| before, 2 runs | 512, 529 | 586, 820 | 0 |
| after, 6 runs | 147 to 618 | 96 to 149 | 0 |

A reader that opens beside uncommitted appends takes the lease for them. If another client's have come first, it gets a node of its own. At first the commit of those appends waited 3 s for that very reader to finish, and then marked it as misled.

We had hoped to delete all of the readers' catching up. But after another client's change, a new reader gets the newest node while an idle writer keeps the old one, which later writers join. The mount's model found that such a reader missed its own mount's rewrite.
So `parted_readers.rs` moves it on at each such commit, and not only when it asks for the size.

## The lease or a watch

We did not mend each place that loses the lease. A node that lacks it has its pin's watch, and moves on when that fires. So the write that used to move a node, and check the old end, now finds it moved.
Each descriptor therefore keeps what it has missed (`overwrites.rs`).

Moving unasked showed a fault that we had not foreseen. When the kernel takes a size, it clears the last page beyond that, and waits for the page's lock to do so. A `READ` that held the page moved the node on again, and its bytes were then cleared, for good.
That is our reading of one failure of the comparison. No move now begins while such a visit is under way, unless for a write.
A later run had a writer read its own write back wrongly, which we take for the same clearing. The size waited only 50 ms for the kernel's lock, so a write could come between. It now waits 2 s, unless a seek has that lock.

## Appends in a transaction

0.8.0 let a mounted transaction's append withdraw its read of the size, and read return addresses out of other processes to excuse `fstat`. A position could then commit wrong.

| option | outcome |
|---|---|
| Open a shell's `>>` as a stream | Built, in `dac28308`. `/proc/PID/fdinfo` and `statx` without a sync still tell the size, and the mount hears of neither. It broke `tarfile` and `dd seek`. |
| Show the kernel a false size | Not built. The same calls would then give a wrong answer even with no rival. |
| **Every lookup reads the size** | Chosen. [Tasks that share a log](blind-appends.md) through their mounts run one at a time again: 52 s against 1.5 for 48 tasks, as measured then. `pactfs write --append` does not conflict. |
