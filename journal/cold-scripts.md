# A cold script's import

On 500 machines, 1,000 batch scripts that imported pandas took 38 s, against an aim of 10. The machines were 71% idle. So we counted what one script does, with a round trip of 3 ms and `PACTFS_LOCAL_READS=off`.
The counts came from temporary lines of tracing. The machine had a load of about 100, so trust counts and CPU time, and no wall time.

| | before | after | aim |
|---|---|---|---|
| requests to namenodes, on a cold worker | 225 | 183 | 150 |
| of those: stats of the working folder | 74 | 51 | |
| listings | 40 | 37 | |
| fetches of small files | 74 | 74 | |
| pins | 15 | 3 | |
| requests to namenodes, by the next script there | 105 | 31 | 10 |
| requests to datanodes, and bytes fetched | 270, and 26 MB | not changed | |
| sent by the coordinator to a cold worker | 370 KB | the same | |
| CPU of the coordinator, for 24 scripts on 12 cold workers | 1.40 s | 1.03 s | |
| CPU of those workers | 17.5 s | 9.7 s | |

The last two rows are single runs of development builds. About twelve requests are any script's, such as those for its log. A cold import makes about 6,400 FUSE calls.

**Round trips do not explain 38 s.** All of a cold script's, in a row, come to 1.5 s. What grows with the cluster is the coordinator's work: at 75 ms for each cold worker, 500 need 37 core-seconds at once. And a worker with no idle core spent much of its CPU spinning.

## What changed

The changes were not timed one by one. Each acts on another row.

| change | where it shows |
|---|---|
| **The coordinator keeps the listings that it has leased.** One is exact for as long as its lease stands, so nothing needs invalidating: a holder gets it only by joining that lease. | the coordinator's row |
| **The mount stops spinning where that does not pay.** After an answer it polled for 60 µs, for the next request. With no idle core the program cannot run meanwhile, so that was always in vain. | most of the workers' row |
| **A folder is leased after a sixteenth of a second**, unless such an early lease has been recalled. Python stats its working folder for each module, and the script's log has just been made there. | most of the next script's row |
| **Pins wait while a program keeps opening small files**, for up to 2 s. Since [a review](reviews/mount-0.8.0.md) they wait only while the cache shows the file unchanged; the counts are from before that. | the row of pins |

## What was not built, and what to watch

- **Listing at members.** A member's listing must still be validated and leased by the coordinator, which is the work that a kept listing now skips. It would spare the coordinator only the 370 KB, or 185 MB for 500 workers.
- **A working folder that keeps changing is still dear.** While an array's scripts are starting, each makes its log there. The folder is then not leased, and Python lists it again whenever its time has changed. In a folder of 800 names, a script on a warm worker made about 110 requests. With a new name there every 50 ms it made 290, of which 227 went to members, who sent it 1 MB.
  Listings of only what has changed would cut the bytes, and not the requests. `python -P`, or logs in another folder, avoids it.
- **Fetches** are now the largest part. They already come by the folder.

`verify/machines/hard-cases imports` now prints when the first, half, 90% and the last of the scripts began and ended. That tells a slow start from a slow import, which the total did not.
