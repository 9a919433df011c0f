# Fewer passes over each byte

**The problem.** At full size the machines that move bytes are bound by CPU. In 0.7.0 a written byte was hashed four times with BLAKE3, encrypted and decrypted three times, and copied into three page caches, mostly from buffers
that were fresh from the kernel. A byte that was read was copied out of the page cache, checked, and copied into a socket, and then checked again by its reader.

**Every figure is from a virtual machine (AMD EPYC, ext4) with a load of 55 to 90.** `cost-per-gb --mib 256` ran on six cores at a raised priority, in the profile `quick`. Figures are core-seconds a GB in all processes, and medians of three alternate runs.
Fresh pages are dear on this machine, which flatters pools and direct writes. Nothing was measured on a hard disk.

| | 0.7.0 | now | over 0.7.0 | other series | aim |
|---|---|---|---|---|---|
| `put`, all three copies over TLS | 7.21 | 5.11 | **0.71** | **0.67**, **0.90** | 0.62 |
| `put`, all three on the writer's machine | 7.21 | 3.24 | 0.45 | 0.40, 0.61 | |
| `cat` over TLS | 1.55 | 1.32 | **0.85** | 0.78, **0.91** | 0.8 |
| `cat` on the holder's machine | 1.07 | 0.53 | 0.50 | 0.48 | 0.5 |
| a task's stdin | 1.48 | 0.88 | 0.59 | | 0.8 |
| a task's `data` | 2.81 | 1.51 | 0.54 | the old figure ranged from 1.6 to 3.9 | 0.8 |

**Bold** figures miss the aim. The second row is what the yardstick does by default, but no real cluster has three holders on one machine. A worker's write has one, so it should lie a third of the way from the first row to the second.
[Python's reads](python-read-ahead.md) have their own entry.

## Each step by itself

Each was switched off in a build that had all the others, and run alternately with that build.

| step | work | without | with |
|---|---|---|---|
| **A keyed block sum.** GMAC costs 0.053 core-seconds a GB where BLAKE3 costs 0.14, and the writer no longer hashes at all. | `put` over TLS | 5.59 | 5.11 |
| **Direct writes**, with each 8 MiB cached by one holder of the three. | `put` over TLS | 6.29 | 5.11 |
| **Pooled buffers** in commands, and for the parts that datanodes take. | `put` over TLS; local | 5.97; 4.05 | 5.06; 3.43 |
| | `cat` over TLS; local | 1.43; 0.73 | 1.32; 0.54 |
| **Spans.** A datanode sends a whole part from the page cache without reading it, and only the reader checks it. | `cat` over TLS; local | 1.57; 0.93 | 1.32; 0.53 |
| **Writes to one's own machine** go by its Unix socket, as reads did. | `put`, all three copies | 5.11 | 3.24 |

## Beside other work, and beside HDFS

In three alternate runs of `lone-streams`, a `put` of 4 KiB beside a large one took 75, 51 and 117 ms before, and 35, 97 and 70 now. That shows no loss, but the noise could hide one. The analysts' waits were not measured.

Earlier comparisons had pactfs encrypt and HDFS not. `verify/peers/compare stream` now runs HDFS both ways. [The manual](../docs/benchmarks.md#moving-bytes) has the runs of 2 GiB. With both encrypting, pactfs wrote 1.2 to 1.9 times as fast in the three pairs, and read 1.1 to 1.5 times.
With a quarter of the data the medians were 2.0 and 1.7, and 1.6 and 1.5 with HDFS's cipher off. Such short runs are unfair to a JVM. We did not look at HDFS's packets to see that they were encrypted, but it wrote a third more slowly with the setting.

## The sum

[An earlier entry](faster-writes.md#the-digest-not-changed) refused a keyed digest, because its key could never change. So the sum has two halves. A short unkeyed hash of the chunks' CRCs serves scrubbing and repair, and needs no key.
The keyed tag is compared only among the copies that a writer made. [The manual](../docs/internals/block-sums.md) has the argument.

The price is that scrubbing and repair trust CRCs for such a block. They find rot as before, but no longer a disk that somebody has rewritten with matching CRCs. Coding still records a plain sum, in the fragments' labels.

## Direct writes

They [lost once](cheaper-writes.md), because what was just written is usually read next. Now a rendezvous hash picks the one holder that caches each run of 8 MiB, and readers ask that holder first.
A task that reads a new block from its own machine gets two thirds of it from the disk. Small blocks are cached by all, as before.

A part is received into a buffer with room to align it, so no copy is added. The lane writes synchronously, and takes the parts that follow in one call. Linux's asynchronous calls were not tried: the lane waits for each run anyway.

## What failed

- **A pool for all of a datanode's buffers.** The pieces that [routes](routes.md) keep in memory came from it too. Half of 32 hosts then had one file after 25.7 s, against 14.9 s. Datanodes now pool only the parts of writes.
- **Three windows of read-ahead** in `cat` cost 1.42, against 1.32.
- **Two threads** for a command's runtime spared 0.1 to 0.25, which is within the noise, and would cap a fast link.

## A record layer of our own: left out

What remains over TLS is the cipher, rustls's copies into and out of its records, and TCP. To take the keys after the handshake and seal whole parts in place would spare those copies. A prototype of 220 lines spared 0.4 core-seconds a GB in `put` and 0.25 in `cat`, or 6% to 15%.
That is most of what the two bold rows lack.

We would then own the nonces, the key updates and the handling of truncation, for every byte of patients' data, in code that few will ever review. A mistake there is silent. We keep rustls, and miss the aim.
