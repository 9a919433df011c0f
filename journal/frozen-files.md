# Catching up by copying a frozen file

## The problem

An empty namenode took 30 s for each million files to catch up, which is nearly an hour at the target. And the one that served it grew to three times its size, for good.

[Both causes were known](log-and-catch-up.md#catching-up-under-load). The source read ten rows for each file, one at a time and on one thread, and the receiver inserted them. Meanwhile the source held a redb reader, and redb
reuses no page that was freed since its oldest reader began. So each flush took new space, even for pages that this reader could never see. `fsck` and a backup hold such a reader too.

## Options

All but the last are reasoned, not built.

| option | growth | time |
|---|---|---|
| a fuzzy checkpoint: read each range of keys as it is now, and have the receiver skip the batches that a range already has | none, but only for catching up, since `fsck` and a backup need one position | as before |
| compact the file afterwards | redb needs the database to itself, for a walk of all of it | |
| send [packs](bytes-a-file.md) in the order of their keys | as before | little processor time, but a random read for each 4 KiB. At the 20,000 a second that our disks give, and only with many threads, that is 2.5 s for each million |
| freeze the file beneath redb, and send it as it lies | none | sequential reads and writes. Chosen |

We had once turned the last down, because it would tie us to redb's rules for freeing pages. A copy-on-write snapshot of the file (in `53304d3`) needs none of them. Between two flushes the file is
what a crash would leave, which redb must be able to open anyway. Before a page is first overwritten, its old content goes to a side file that has no name. So the cost is at most one page for each page, and it is given back even if the process dies.

One mechanism serves all three users. Catching up reads the frozen file's bytes. `fsck` and a backup open a second redb on it, and read rows as before. That redb wants to write, and to it the frozen file is a full disk, which
[we could already ride out](database.md#what-redb-lacks-and-we-added).

A checkpoint of rows must begin at once, because `fsck` holds commits back meanwhile, and a flush may take seconds. So it begins on an ordinary reader, and the next flush moves it onto a frozen file before writing.

## What a physical copy gets wrong

**It would spread rot.** Reading rows verified each page. A copy takes a rotten page along, and after two lost disks all three replicas could have it. The source therefore checks each page as it sends it. But a free page may
fail its checksum after a crash, and redb does not say which pages are free. So if any page fails, the source walks all that are in use before it vouches for the copy, and stops if one of those is rotten. That walk is slow on a large cold store, and we have not timed it.

The first version of the test passed every flipped bit as harmless or as found at start, and so showed nothing. It now flips them after the file is frozen. Thinking that through showed that the second redb's cache could hide a page from the walk, so it has none.

**It holds only what was flushed.** The source flushes first. If its disk is full it sends the last flush, unless that would take the receiver backwards, which would cost it its votes.

**It copies free pages too,** so catching up no longer makes a store smaller. And the database's layout is now part of what two namenodes must agree on.

## Figures

`bench namespace --files 2000000` with all nodes on one machine of 8 cores, alternately. 512 callers commit flat out throughout.

| | `8b57e15` | `efa4738` |
|---|---|---|
| catching up from empty, s | 27.0, 26.3 | **4.2, 4.7** |
| commits a second meanwhile | 38,600; 33,100 | 38,900; 43,500 |
| the largest namenode's folder before the recoveries, bytes a file | 757, 731 | 326, 335 |
| and after them | **1,709; 1,458** | 358, 366 |

The last row still counts the log that was kept for the absent namenode, and the callers' own files. [At 100 million files](hundred-million.md) the source's file grew by less than half a per cent.

## Known gaps

- The side file also keeps pages that were free, or that have been sent already. It can fill a disk that is nearly full, and then [commits that add to the namespace are refused](hundred-million.md#catching-up) until the copy ends.
- A copy starts again if its connection breaks.
- A run of 4 MiB that the disk has zeroed, checksums and all, looks as if it had never been written, and is sent without suspicion.
