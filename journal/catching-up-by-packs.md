# Catching up by packs

## The problem

An empty namenode took over 30 s for each million files to catch up, since both ends worked row by row. Its source held a redb reader meanwhile, under which no freed page is used again, so it grew for good.

## Options

| option | |
|---|---|
| send the file as it lies, as `53304d3` did | Its reads are sequential. But it cannot tell a page in use from a free one, so it cannot hold each against its parent, and a stale page would spread. It also sends the free pages of a converted store. |
| send [packs](packs-of-rows.md) in the order of their keys | Chosen. They are read through the trees, with every check. The receiver checks each pack's shape, and appends it. Freezing, kinship and replacing the store are as they were, and rows are still sent if either end has no packs. |

Against the growth, a checkpoint is read from a [copy-on-write snapshot of the file](../crates/meta/store/src/engine/frozen_file.rs). A checkpoint ends a layer, so the flushes pass through exactly its position,
and there it moves onto the snapshot. That also serves `fsck`, and stores that are not packed. A store whose scrub has failed keeps the ordinary reader, since its cache may have the only sound copy of a page.

Reading by key is random on a cold disk, so the snapshot asks the kernel for all of a branch's children at once. The source also reads one answer ahead. Neither gain was measured by itself.

## Figures

The runs are those of [packs of rows](packs-of-rows.md#figures). All nodes shared one machine and one disk, the kernel cached the stores, and 512 callers committed flat out.

| | `7f4f1896`, 1 million | `c2bea8bd`, 1 million | 10 million | 22 million |
|---|---|---|---|---|
| catching up from empty, s | 37, 35, 40 | 3.9, 3.6, 3.7 | 35 | 82 |
| of which the copy | | 3.0, 2.9, 2.9 | 13 | 29 |
| thousands of commits a second meanwhile | 27, 28, 26 | 28, 30, 31 | 27 | 19 |
| the largest store afterwards, MiB | 2,318, 2,333, 2,420 | 467, 427, 427 | 2,559 | 5,374 |
| the smallest | 1,028, 1,006, 992 | 417, 411, 408 | 2,549 | 5,182 |

The two changes were measured only together, and a shorter copy would have lessened the growth too. A test holds a checkpoint through 40 flushes, and finds the file no larger than without it.

**The goal of 2 s for each million was missed: it takes 3.5 to 3.9.** The copy takes 1.3. The rest is the replay of what was committed meanwhile, which a joiner does little faster than the members, so it gains
mainly because the coordinator [yields to it](log-and-catch-up.md#catching-up-under-load). A lighter load should come near the copy's time. We measured neither that, nor a real link, nor a cold source.

## Known gaps

- The side file also keeps pages that were free or have been sent. On a nearly full disk it can hold up flushes until the checkpoint ends.
- A copy starts again if its connection breaks.
