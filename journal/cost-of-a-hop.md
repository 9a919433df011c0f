# What a hop costs, and reads on one machine

## The problem

Reading a GB cost about three times what the roofline's small program does. A profile of four `cat`s had no single cause. On the datanode a fifth was wake-ups, with as many `futex` calls as writes:
each answer was handed to the connection's writing task, and the reading task then waited for the same lock on the TLS stream. The rest, at both ends, was copies that miss the cache, the cipher and TCP.

## The options

| option | verdict |
|---|---|
| The server writes its answers itself, and so does a caller with one small call | Kept. The writing task now takes over only when the socket is full. |
| rustls's unbuffered interface | Not built. In 0.23 it still copies each record into a `Vec` of its own, and copies once more when sending. It would spare one copy within the cache, which is 0.01 core-seconds a GB here. |
| Sealing records in place | Not built. In the roofline's program it halves the cost of TLS, but it is a record layer of our own. |
| A pool of frames' buffers | Not built. The datanodes had 3 page faults a MB, so the allocator reuses them already. Most of a command's are from its start. |
| Passing a descriptor to a reader on the same machine | Not built. A segment holds other users' bytes. |
| Moving that reader's connection to a Unix socket, after the TLS handshake | Kept. Requests, tickets, redaction and both checks of the sums are the same code, so there is no second way to get them wrong. |
| `sendfile` from the segment into that socket | Not built. It would spare the datanode two copies, which are a third of what it has left, but the datanode could no longer check what it sends. |

Only reads move. A real writer has one copy in three on its own machine. But in a cluster on one machine all three would skip the cipher, and our figures for writing would then mean little.
For the same reason, figures for reading on one machine must say whether `PACTFS_LOCAL_READS` was `off`.

## What each gains

Four `cat`s of 512 MiB of noise at once, four times over, from the page cache of ext4. These are core-seconds a GB by `perf stat`, from one run each on an AMD EPYC at a load of 75.

| | commands | datanodes | both |
|---|---|---|---|
| `69c0574` | 0.64 | 0.72 | 1.37 |
| answers written at once | 0.62 | 0.66 | 1.28 |
| and the Unix socket | 0.47 | 0.36 | 0.83 |

On tmpfs `cost-per-gb` gave 1.99, 1.92 and 1.51 for `cat`, and 2.17, 2.27 and 2.00 for stdin. So the first change is within the noise for large reads.
tmpfs refuses a read that must not wait, so there every request also crosses to a thread for the disk and back. We left that, since no cluster keeps its data on tmpfs.

## What is left

The roofline's remote read took 0.58 to 1.04 on the same busy machine, and 0.74 to 1.11 with rustls. A reader still gathers each MiB in memory that has left the cache, and checks it on another thread.
A lane that takes 256 KiB from the socket to the pipe on one thread would mend that. It is not built.

## Eight settings tried

Each was a switch in one build. These are three runs of `cost-per-gb put cat` on tmpfs and an idle AMD EPYC, over TLS, in core-seconds a GB. That machine takes about twice the CPU of the one above. **None was kept.**

| | `put` | `cat` |
|---|---|---|
| as it is | 12.0, 11.6, 11.8 | 2.76, 2.63, 2.90 |
| huge pages for the heap, which add 50 MiB | 11.7, 11.8, 11.7 | 2.69, 2.80, 2.69 |
| a command has 2 threads, not 8 | 10.8, 11.9, 10.9 | **2.51, 2.49, 2.41** |
| noise is hashed without a change of thread | 11.8, 11.8, 11.3 | 2.78, 2.85, 2.75 |
| `cubic` in place of `bbr` | 11.3, 11.6, 11.3 | 2.61, 2.65, 2.88 |
| 2 MiB may be unsent in the kernel, not 256 KiB | 11.6, 11.0, 12.7 | 2.69, 2.65, 2.96 |
| 1 MiB is encrypted for each write, not 256 KiB | 12.3, 12.0, 13.0 | 3.03, 2.79, 2.96 |
| 6 MiB are read ahead, not 16, which costs a third of the rate | 11.5, 12.3, 12.3 | 2.70, 2.77, 2.76 |
| writes use the Unix socket as reads do | **9.6, 9.5, 9.0** | 1.71, 1.73, 1.77 |

Two threads would help only commands, and we did not time a lone stream with them. The last row spares all three copies the cipher, so a real worker would gain a third of that, or 7%.

A profile of `put` shows why no setting helps much. At the datanodes the page cache and ext4 take about 30%, BLAKE3 11%, our copies 10%, wake-ups 9% and the cipher 6%. At the writer wake-ups take 15%, copies 11%, the cipher 8% and BLAKE3 5%.
Each of the four hashes is needed, since a datanode must not trust the writer's. So 1.5 times the roofline still needs the lane, direct writes and another digest together.
