# Slow datanodes

**The problem.** At full size a few machines run at a third of the others' speed. When all wrote 200 MB, 90% were done after 13.8 s, against a limit of 9.5. When all read one file, 90% had it after 8.5 s and the last after 15.
Datanodes routed round a "slow peer" 4,793 times, and named over 300 of the 500. So most alarms were false, and each cost bytes on links that were full.

Both detectors judged by time alone, and on full links everybody is sometimes late. Now each compares a peer with others that it sees at the same moment. **The figures are from `links` on one busy machine**, where each slow host had a third of the others' rate. Nothing here has run at full size.

## Writes

A writer never waited for a third copy, but it kept that copy's parts, and stalled once they filled its budget. Now a stream [leaves behind](../crates/access/client/src/data/upload/lagging.rs) a copy that gets 2.5 times fewer parts than its second quickest.
Another datanode gets that copy at the block's end, and the writer's next blocks avoid the slow one for 10 s.

20 hosts at 200 Mbit/s all wrote, and two were slow. The limit is 10.7 s.

| three alternate runs | before | now |
|---|---|---|
| alarms | 45, 66, 70 | 8, 11, 12 |
| MiB that a slow host received | 138 to 194 | 70 to 139 |
| half were done, s | 14.1, 14.7, 14.9 | 14.8, 14.7, 14.9 |
| the last sound host was done, s | 15.5, 17.0, 18.7 | 18.1, 17.1, 17.3 |

**It gained no time here.** The sound hosts received between 225 and 400 MiB, and the fullest link sets the time. So what stands in the way is uneven placement, and not the slow hosts.

Our first rule compared a copy with the quickest. That is often on the writer's own machine, so sound copies were left behind, as a test in the simulator showed. Readers made the same mistake, and no longer count their own machine's datanode.

## Reads

A reader already moved to a quicker copy. When all read files of their own beside slow hosts, half were done after 4.3 s before and 4.6 s now.

## One file for all

A long delay only shows a queue, which any machine has that is catching up. So each datanode now also tells those who ask it [how fast its link carries pieces](../crates/data/datanode/src/routes/link_meter.rs), and [is slow](../crates/data/datanode/src/routes/outliers.rs) only if that is half of what the others say.
A piece whose request was withdrawn is no longer sent.

32 hosts at 150 Mbit/s read 192 MiB, and three were slow. The limit is 10.7 s. Each figure is one run.

| the link's speed is | alarms | half; 85% were done, s | MiB that a slow host sent |
|---|---|---|---|
| not told, as before | 102, naming 25 hosts | 16.4; 19.5 | 43 to 87 |
| its pieces over the time in which any was on its way | 128, naming 16 | 17.9; 19.8 | |
| **its best run of 24 pieces in 5 s** | 65 and 71, of which about 15 were false | 16.3; 18.6 and 16.3; 17.8 | 27 to 45 |

The second failed because a reader that waits for one late piece leaves its link idle, and so looks slow itself. With no slow host, alarms fell from 88 to about 20, and half were done after 14.5 to 16.0 s, against 15.5.

The last machine is a slow one, at 41 s before and now. It takes the whole file over its own link, and no route can change that.

## Not changed

Each storage machine had up to 1,006 connections in a sort. That is two for each of its 499 peers, which matches the shuffle's pushes from all to all.
