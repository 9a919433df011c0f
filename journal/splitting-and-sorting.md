# Splitting inputs, and sorting map output

## Where a record starts

A map begins in the middle of a file and may not read what lies before it. All of this is reasoned, then checked by
property tests at split sizes from one byte up, and by cutting files off at every byte.

- **FASTQ.** `@` begins names and may begin qualities. Two lines after a name comes `+`; two lines after qualities come
  bases. That test is exact for four-line records, so wrapped FASTQ is refused rather than guessed at.
- **Truncation.** A cut-off name at the end of a file looks like a last quality line to the split that owns it. So every
  split checks one read beyond its own, and the first bad read is always met by a reader that knows where it is.
- **Pairs.** Parity cannot be counted from the middle, and counting in advance would read all input at submission. "A read
  whose name matches the next starts a pair" fails on `SRR.1, SRR.1, SRR.2, SRR.2`, where the second and third look like
  mates. "A read whose name does *not* match the one before starts a pair" is safe whenever true mates match, which every
  split checks. If the file's first 16 KiB show other naming, the file is one split.
- **BGZF** is split by searching for its block header, with no index. A file without its end-of-file block counts as
  truncated, since a cut between blocks is otherwise invisible.

## Range partitions without a sampling pass

Split points must fit the maps' output, which is unknown until they have run. Sampling first would run users' commands
twice, side effects included, and add a stage to every sort. Instead each map sorts all its output and notes 8 keys for each
reduce; the quantiles of those samples are the split points. The price is that reduces read about an eighth more than they
keep. Reasoned, not measured against a sampling pass. A small run of a wide sort now has [fewer samples](commit-queue.md#three-things-that-made-a-slow-member-worse).

## The sort and the merge

`cargo run --release -p pactfs-records --example throughput` keeps the obvious versions beside ours: 128 maps of 1 MiB on one
core, MB/s. One run, on a machine that was also compiling, so only large differences mean anything.

| lines | sort: 7-byte integers | sort: comparing slices | merge: tournament of prefixes | merge: heap of slices |
|---|---|---|---|---|
| Zipf words, `word\t1` | 149 | 99 | 238 | 85 |
| random 21-mers | 323 | 247 | 252 | 118 |
| 200-byte alignments | 967 | 1,094 | 875 | 804 |

Cached key bytes pay on short lines and do nothing for long ones. The gain in the sort was smaller than expected.
Both have since been rewritten: see [cheaper-lines.md](cheaper-lines.md).

A combiner is one process for a whole map, not one for each partition: with 20 reduces that would be 20 process starts for a
MiB of input. It gets the output sorted as a whole, and what it prints is partitioned afresh, so it may even change keys.
