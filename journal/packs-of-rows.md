# Packs of rows

## The problem

A file of one block took 598 bytes of a namenode's store, so a billion would need 600 GB, and as much memory to be cached. An earlier line of work (`53304d3`) had shown that about 40% of that was
redb's lengths and half-empty leaves, and that neighbouring rows compress well. It had no checks of pages and no migration, so it was not merged.

## Options

| option | |
|---|---|
| new encodings of the rows, as that line also had | Batches and digests carry rows, so replicas in two formats would have to agree on them. The goal was met without. |
| compress rows in groups above redb | Chosen, with that line's sizes: a [bundle](../crates/meta/store/src/engine/bundle.rs) has up to 768 bytes of rows, and a [pack](../crates/meta/store/src/engine/packs.rs) fills a page. Bundles of 1,536 and 3,072 had been no smaller there. A pack is an ordinary value to redb, so checksums, expected pages and scrubs are unchanged. |

For the migration, of which only the last was built:

| option | |
|---|---|
| rewrite the store at a start | An outage in proportion to its size, and room for two. |
| build a successor in the background | Room for two, and a replay of what was committed meanwhile. |
| convert in place | Chosen. [Every packed key of a kind is below every plain one](../crates/meta/store/src/engine/trees.rs), and a step is an ordinary commit that moves the first plain entries over. There is no cursor to store, and no new case for a crash or a full disk. |

A converted file does not give its free pages back to the disk, but uses them again. One that is fetched from another namenode has none.

The store's own format number stayed, since the log shares it. Earlier releases refuse a packed store for the type of its tables. We checked that 0.3.0 does so without writing, with the folder's `format` file removed.

## Figures

`bench namespace --one-block --files 1000000 --rate-time 3 --pause 3`, on a quiet machine of 32 cores, profile `quick`. The programs took turns, but the last two runs with packs were consecutive.
The benchmark's block checksums had all been zeros, which would have flattered compression, so we made them random first.

| | `7f4f1896` | `c2bea8bd` |
|---|---|---|
| the store after loading, bytes a file | 598, 598, 598 | 291, 291, 292 |
| thousands of files loaded a second | 44, 38, 36 | 44, 38, 37 |
| thousands of creates a second | 59, 55, 56 | 63, 61, 57 |
| thousands of renames a second | 44, 41, 42 | 48, 43, 41 |
| thousands of stats a second | 246, 224, 196 | 217, 222, 214 |
| the same, of files drawn evenly | 212, 171, 172 | 195, 181, 172 |
| peak memory, MiB | 1,608, 1,564, 1,622 | 1,306, 1,269, 1,320 |

No checkpoint is taken while the sizes and rates are measured, so those are the packs' alone. About 80 MB of a store is pages that its last flushes replaced. So a file takes 217 bytes at 10 million and 213 at 22 million,
and each further one takes 210. Real files may take more: these were made 100 to a transaction, by one user, on datanodes with short names.

## A store that is not cached

We could not limit the kernel's cache, so we emptied it of the stores every few tenths of a second. With 7 million files a store had 1.5 GiB, which is three times redb's own cache. After the first seconds the kernel mostly held under 60 MiB of it.
That gave 25,500 stats and 5,100 creates a second, about a tenth of the rates above. **The goal was half.** It is one run, with three namenodes on one disk of a busy machine, and
files drawn by rank. It was stopped before it reported evenly drawn stats, or reached catching up. While its files were being loaded, with the cache still whole, one write took 15 s. We did not find why; on the quiet machine none took over 0.2 s in loading.

## Testing

Random runs of edits, with keys and values larger than a page, are checked against a plain map through conversion, full disks, crashes and frozen copies. 150 seeds passed, and 4,000 cases of each test against the model of versions.
The tests of crashes and flipped bits now run on both layouts. A cluster that 0.3.0 had filled went to this release, back, forward again, and was finalized and converted beside commits; `fsck` found the replicas equal each time.

Some tests assumed that a name lies whole in the store's bytes:

| before | now |
|---|---|
| The program's tests waited for a flush by searching the file for a name. | They open a copy of the store, and look the name up. |
| They damaged, or looked in damaged stores for, a whole name. | They use its middle. |
| The harsh faults filled folders with names of 200 equal letters, and chose pages by those. With packs they would have hit nothing. | The names are as long, but random after a short mark, by which pages are chosen. |

## Not measured

100 million files, which take 48 minutes to load. The time to convert a large store. The cost to a night: three ran with each program, and our script cut off their times. `53304d3` had found the night unchanged, and the sequencer some per cent slower.
One night beside 10 million empty files took 9.5 s, with every output right.
