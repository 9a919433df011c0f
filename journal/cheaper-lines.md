# Less CPU for each line

In a profile of a night, the threads that split, sort and merge took 41 of 215 core-seconds: taking lines in 9, writing them out 5.5,
sorting 4.5, merging 6, copying and comparing memory 5, page faults and `madvise` 4.5, and pipes 3.4. We set out to halve that.

All figures here are thread CPU time from a throwaway program that linked the old code (a926ef4's) and the new, with no pipes. The
machine was very busy (load 40 to 60 on 32 cores), and the same work varied by half from one minute to the next. So old and new
ran alternately, nine times, on fresh random data, after their outputs had been compared byte for byte. A figure is the median of
new over old. **None of this is a measurement of a night.**

## What was kept

- **Text is read straight into the batch, and a repeat's text is dropped.** A map that prints a few keys for ever never spills.
- **The table of repeats holds only line numbers.** At 4 bytes a place it can have eight times the places in the same room, so fewer
  lines are kept twice. It grows by being copied onto its own end, and is given up after 1,024 lines if it finds nothing.
- **An entry is one integer**: ten bytes of key and the line's number. Any sort of those is stable, so a radix sort on the first
  four bytes that vary does most of the work, and ordered input is only checked. Keys that tie skip all that they share.
- **The merge uses offset-value codes**, so a match is one integer comparison however long the keys' common prefix is. Its buffers
  stay at 4 KiB until a run proves long.
- **A split is read 64 KiB at a time into the window**, not a MiB at a time into a buffer that was first zeroed and then copied.

There is no `unsafe`: the 16-byte comparisons come from `wide`.

| lines, in 32 maps of about 1 MiB | sort | sort into partitions | as one map, with 16 MiB | merge 2 | merge 32 | merge 2,000 |
|---|---|---|---|---|---|---|
| the night's words | 0.55 | 0.85* | 0.37 | 0.75* | 0.60* | |
| the night's 21-mers | 0.49 | 0.62* | 0.68 | 0.82* | 0.89* | |
| 250-byte alignments | **1.03** | 0.75 | **1.11** | **1.04** | 0.80 | 0.67 |
| short, no repeats | 0.65 | 0.69 | 0.74 | 0.79 | 0.52 | 0.54 |
| URLs that share 50 bytes | 0.80 | 0.60 | 0.84 | **1.08** | 0.65 | 0.38 |
| keys that share 1,000 bytes | 0.43 | 0.45 | 0.50 | **1.21** | 0.62 | 0.70 |
| 20 keys, all values different | 0.78 | 0.68 | 0.84 | 0.58 | 0.61 | 0.57 |

\* Of the combiner's output. Single pairs often strayed 0.2 from their median, and a few by more than 0.5. Splitting lines: 0.70.

Four threads doing the night's mix of maps took 3.4, 3.5 and 3.6 s against 5.3, 5.9 and 6.1, with 19,000 to 24,000 page faults against
64,000 to 71,000. So the gain is about two fifths, not a half.

Long lines with short keys gain nothing in the sort, which is mostly copying. Their spilling case was slower in every alternating
run, though not in two profiles of separate processes; we did not find out why. A merge of two runs with long keys is slower, by at
most 0.1 ms for 2 MiB: finding a code costs a comparison, and two runs need only one anyway.

## What did not help

Finding repeats is half of a word count's sort, and half of that is three cache misses in a row. We were sure that branches were to
blame and that prefetching would cure the rest. Sorting words, three runs each, with a comparison sort for the entries:

| | new over old |
|---|---|
| a plain loop with a branch: **kept** | 0.59, 0.59, 0.62 |
| no branch, each line's first 16 bytes kept beside it, places touched ahead in groups | 0.60, 0.61, 0.62 |
| no branch, lines found in groups and then looked up | 0.71, 0.64, 0.67 |
| no branch, in one loop | 0.67, 0.63, 0.66 |
| a read-only pass over each group, then one that counts | 0.68, 0.69, 0.71 |
| in a later sitting: the plain loop | 0.55, 0.58, 0.57 |
| that, with newlines found 64 bytes at a time beforehand | 0.61, 0.64, 0.58 |
| that, with a radix sort instead: **kept** | 0.49, 0.49, 0.53 |

The radix sort that landed chooses its bytes, and measured 0.55. The losers were sketches, and never landed. What showed the way was
the old table, with the line's head in each place, at 16, 32 and 64 Ki places: 0.77, 0.70 and 0.64. We had expected the smallest to
win, for fitting the cache.

**Keeping buffers from task to task** was not built. With the allocator told never to return memory, which is about what a pool could
gain, the four threads' time in the kernel fell from about 170 ms to 110, of 4,300. Reserving 4 MiB for the text at once made more
faults, not fewer.

**Merging from the fetched bytes in place** was not tried. We expect
that the copy pays for itself by bringing hundreds of runs into the cache in bulk. Reasoned, not measured.
