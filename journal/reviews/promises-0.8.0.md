# The promises of 0.8.0 under faults

An independent test recorded what clients were told while nodes failed, and judged that against [the promises](../../docs/internals/promise-list.md). It ran the program of `dac28308`, which is 0.8.0 with [the work that followed it](../refused-work.md), on one machine.

There were 17 runs: 70 minutes, 1,002 faults, 1,220,717 requests and 1,579 jobs. One was void, because its rig broke the mounts, and was repeated.
Besides kills, pauses and power cuts, they had lossy and one-way links, hung disks, rot and maintenance. Racing transactions were replayed one at a time in the order of their commits, and every reply had to match.
Its new judges were given 61 spoilt records, and found each.

It found one new bug: [a lost answer turns "exists" into a conflict](../bugs/lost-answer-turns-exists-into-a-conflict.md).

It did not try a mount that is cut off, clocks, a snapshot's expiry, errors from a disk's reads, links with delay, or changes of namenodes.
