# Erasure coding

Three copies make 3 PB cost 9. Reed-Solomon 8+4 within one block, after its commit, halves that and survives four losses instead of two. Coding while writing would make commits
wait for twelve disks, stripes across blocks would tie one block's life to its neighbours', and small cells would make each read seek on eight disks. None of those was built.
This page has the decisions that building it took. [The manual](../docs/operating/erasure-coding.md) says how it behaves.

## On the disk

A fragment is stored as a copy is, with the same parts, lanes, slots, recovery and scrubbing. Only two things differ. Its slot's version gives its number. And its chunks' checksums count
their places from where the fragment begins, with parity beyond the block's end. So a data fragment has the writer's very checksums, a healthy read costs the datanode nothing extra, and
a fragment that is taken for another fails its first checksum.

The plan was to code each chunk's table entry along with its bytes. A chunk of parity would then have 32 KiB and 8 bytes, which no part can hold. Instead each fragment ends in a *label*,
one more chunk, with the block's whole table: 16 KiB for a block of 64 MiB. A decoded chunk is then checked against a checksum that did not itself come out of the decoder.

The plan also put all twelve fragments' sums in each header. A fragment's sum could not then cover its header. We chose to have it covered, and keep the twelve sums only in a row.
They follow from any eight fragments and the block's checksum, which the label has.

## In the rows

The plan had twelve signed receipts in the coordinator's memory, and deleted any fragment that no conversion expected if its block had enough copies. That loses data. Restore the namenodes from before a conversion:
the rows list three copies that are long gone, and each fragment that is reported before those are found missing is doomed. `fragments_doomed_after_a_restore` plants that rule, and seed 7 fails.

So every fragment that is reported is listed, at first as unproved, and one rule covers all cases: **something goes only when what replaces it has just been written or read.** Conversion, restoring,
a copy that turns up late, a duplicate number and decoding back are then all steps of one loop over the row. There are no receipts, and a failover loses only the orders that were running.
It costs twelve small writes of the block's row for each conversion. The one exception is a fragment that turns up unasked while a sound one of its number is listed. It is deleted, as such a copy is.

A block has no time of creation, so `--after` counts from when it first wanted coding. `cp` keeps the original's policy, for otherwise copying a coded tree into a plain folder would decode all of it.

Adding a field to `Inode` nearly broke every old tombstone, since those have inodes in their *middle*. They are now always decoded as format 1. It would also have made each plain inode,
extent and block decode twice, newest format first, so a row's missing tail now reads as its default in one try.

### Decoding with few datanodes

No datanode holds two pieces of a block. So with fourteen datanodes a decoding never ended, and nor did it with more if all the free ones were in one rack.

| option | verdict |
|---|---|
| Let a datanode hold a copy and a fragment. | Its index and the rows' keys both rest on one piece. |
| Drop all fragments once there are two copies. | It mends only the case of fourteen, and leaves a whole archive on two copies for a while. |
| **One fragment makes way for each copy.** | Chosen. It goes only if the rest survive any three losses, and any rack. The copy then brings the block back to four. |

That is a second exception to the rule above, since the fragments that are counted on have not just been read. They are trusted as copies are when a surplus one goes.
With twelve datanodes, a decoding that is called off half way leaves no place to rebuild those fragments. The block is as safe as before, but counts as short, and `status` asks for datanodes.
Three seeds in ten of `--fragments` now end by decoding on twelve to fourteen datanodes, under faults.

## Who moves the bytes

Repair of copies is pulled. Pulling would have each holder of parity read the whole block: five times its size on the network, against 1.5. So one datanode reads once, encodes, and pushes.
It holds a stripe of 1 MiB of each fragment in memory.

A holder that is asked for a range which it lacks asks the coordinator where the others are. The reader could have passed those names on and saved that call. But this way the request is an ordinary `Get`,
so a client of release 0.3.0 reads coded files, and no user chooses what a datanode dials.

## The library

ISA-L needs an assembler that `cargo build` cannot set up. `reed-solomon-erasure` was last released in 2022, and `reed-solomon-simd` computes another code. `rusty_erasure` is
pure Rust with no dependencies of others', but it is young, and raises our oldest Rust from 1.90 to 1.95. One file knows of it. The tests hold it to a scalar coder, and to sixty fragment sums that a separate program made from the
definition alone. Every conversion also decodes before it deletes.

## What the simulator found

`--coding` runs the usual workload and faults on coded files. `--fragments` goes to the limit of four losses. Of the first failures of `--fragments`, two were the system's:

- A fragment was rebuilt in the rack of one that was being drained, and then the drain was called off. The block kept three in a rack, and was in no index. Holders that are leaving now count.
- A power cut just after a corrupt piece was replaced where it lay left the old one taking space until the next restart. Copies had that too. Recovery now ends the replacement.

Three were the new story's, and were mended before it was first committed:

- It destroyed four disks under files whose short ends were rightly in copies. Its files now have no such blocks.
- The check of each deletion counted only wholly good fragments, so with eight corrupt it objected when one gave way to its rebuilt twin. It now accepts a good fragment of the same number.
- It corrupted four fragments of a row, and then cut the power of a fifth holder whose fragment was corrupt in another row. The mark in that slot had never been written back, so recovery took the fragment for a torn write, and that
  made five. The story's corruption now strikes files that have been written back. A real disk has that window too, for the half minute after a fragment is written.

| planted bug | first seed that fails | how |
|---|---|---|
| `fragments_zeroed_beside_a_drain` (HDFS-14768) | 18 | a file cannot be read |
| `fragments_zeroed_in_a_double_rebuild` (HDFS-15186) | 4 | a file cannot be read |
| `fragments_dirty_buffer` (HDFS-15240) | 4 | a file reads wrong |
| `fragments_counted_by_entry` | 12 | a block passes for safer than it is |
| `fragments_unproved` | 3 | a file cannot be read |
| `fragments_doomed_after_a_restore` | 7 | a needed fragment is deleted |
| `fragments_corrupt_go_first` | 5 | a needed fragment is deleted |
| `fragments_dropped_by_a_drain` | 6 | a needed fragment is deleted |

The three from HDFS imitate their effects, and each also removes the check that would stop it here. Six seeds ran at once, so a lower one may fail too.

## What it costs

This is the first version, which held whole blocks. [A later run](runs/moving-bytes.md#coding) has what streaming gained, and HDFS.

`verify/yardsticks/coding` ran 24 datanodes on one idle virtual machine of 32 cores, built with `--profile quick`. Blocks had 64 MiB of noise, eight readers ran at once, and all reads came from the page cache.
These are three runs, of 6.4, 2.1 and 2.1 GB.

| | core-seconds a GB | GB/s |
|---|---|---|
| converting | 13.9, 13.9, 13.7 | 0.28, 0.24, 0.25 |
| reading copies | 3.0, 3.1, 3.2 | 7.8, 7.1, 6.9 |
| reading fragments | 3.0, 3.2, 3.1 | 7.0, 5.5, 5.8 |
| the same, with 1 of 24 datanodes down | 4.0, 3.9, 4.4 | 5.5, 5.1, 4.5 |
| with 4 of 24 down | 7.6, 8.3, 7.5 | 3.4, 2.8, 3.2 |

Three earlier runs, which a time limit cut short, converted for 14.9, 8.8 and 20.5. The last had a busy host. Coded data took 1.510 raw bytes for each byte, and 1.547 in blocks of 1 MiB.

**Converting misses its aim of 3 core-seconds by a factor of four or five.** It moves 2.9 times the block between datanodes, since the proof reads all twelve fragments again, and on this machine one plain read already costs 3.
It also writes 1.5 times the block, and deletes three copies. In a profile of a debug build the coder had 6% of the samples and BLAKE3 3%. The largest share, 27%, was in one of the kernel's spin locks, which we took to be the page
allocator's. So the proof now works a row at a time, which halves its fresh memory. No gain from that was shown. Not tried: encoding a stripe at a time into buffers that are kept.

A healthy read costs the same processor time as one of copies, but was 10% to 22% slower, against an aim of 10%. We did not find out why. With one datanode down reads keep two thirds of their speed. With a sixth of the cluster down they keep
about 43%, against an aim of half. Each lost range is decoded by itself from eight others, and passes through one more datanode. Hard disks, real links and HDFS's own coding have not been measured.
