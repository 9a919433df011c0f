# Polls that cost what they return

## The problem

`sacct --name`, with which Snakemake polls, took seconds among two million ended scripts, since a segment of the history knew only its ids and times. A cache of each segment's names spared later polls, but not the first after
each failover, and a hit still decoded 4 MiB. `squeue --me` scanned the whole table.

## What was built

- **The table** has an ordered index of submissions, by user, name, both or neither, and by whether all wait, some have begun or all have ended. An array is one entry.
- **The history** has an inverted index for each segment, from users and names to pages of 32 KiB. It is made in the background after each checkpoint, and stored once the segment is full. It follows from the segment,
  so a history of format 7 gets one in the same way, and a damaged one is made again.
- One answer now has both the table's and the history's scripts, which saves a call and a look at the lease.

| one run each, on a busy machine | before, optimised | now, a dev build |
|---|---|---|
| `sacct --name` finds one script among 2,000,000 | 1.84 s | 0.03 s, as with no history |
| 20 such polls at once | 3.9 s | 0.19 s |
| the scheduler's CPU for `squeue --me`, alone and beside 200,000 of another user's | 3 ms and 84 ms | 3 ms and 3 ms |

The first two rows are the history's index, and the last is the table's.

## Options that were dropped, by reasoning

| option | why not |
|---|---|
| A Bloom filter for each segment, in the checkpoint | Nextflow names every task differently, so it needs about 19 KB a segment, in every checkpoint. A hit still reads 4 MiB. |
| A history for each user | Each checkpoint would append to hundreds of files, and `sacct -a` or `-j` would read them all. |
| An entry for each script in the table | An array of 100,000 would take 400,000 insertions with the board held. |

A filter by state or queue alone still reads the history of its time. So does a poll of one array's ended tasks, which are all listed.
