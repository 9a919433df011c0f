# Starting a datanode from a summary

## The problem

A start read and synced each segment's table in turn. A full disk has about 5,000, so at 12 ms a seek it took one to three minutes, and the datanode was written off after 30 s. Each `wait-safe` read them all again.

## The options

| option | why not, or why |
|---|---|
| Read the tables side by side. | A disk's queue might halve the time, which is not enough. |
| Cache them by each file's time of change. | `fdatasync` does not make that time durable. |
| Write an index at an orderly stop. | A node has none, and a power cut is when all of them start at once. |
| **One file with the slots of the segments that can gain no copy.** | An entry is struck out before its segment loses a copy. The tables stay whole, so the file may be lost. |

It costs one more fsync at a segment's first deletion, and 68 bytes a copy, written at most every two minutes and only once 64 segments are lacking.

**A start used to find ruined tables, and must still.** So they are read in the background, and no inventory ends before that. The datanode serves and reports at once, but no copy is given up for its own, and `wait-safe` waits, for as long as the old start took.
A probe now reads the summary in place of the tables, since that is what a restart would use.

## What it gains by itself

A million copies of 100 bytes in 5,000 segments, three times each way in turn, on a busy machine. They were on tmpfs, so the times show only the processor's share. We had no hard disk.

| | tables | summary |
|---|---|---|
| a start's reads | 5,004 | 5 |
| its fsyncs of files, from the code | 5,000 | 1 |
| its seconds | 0.66, 0.36, 0.44 | 1.30, 0.47, 0.42 |
| a probe's reads | 15,004 | 5 |
| its seconds | 0.60, 0.60, 0.68 | 1.32, 0.82, 0.53 |

At 12 ms a seek and 200 MB/s, that is over 60 s against about 3: 0.3 s for the summary, up to 0.8 s for the 64 tables that it may lack, and up to 2 s for the segments' inodes, if they lie together.
A crash within two minutes of deletions all over the disk still makes for a slow start.
