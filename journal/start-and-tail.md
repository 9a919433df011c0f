# The night's start, its waiting tasks and its tail

## What the timelines showed

These are from the attempts of two nights [at full size](full-size-first-changes.md). An attempt's line says how long its task had been queued, which gives the moment at which its stage opened.

**Sealing was not why the large night's reduces began late.** Its largest sort had 13,841 maps. Their stage was sealed 0.33 s after the last ended, and the first reduce had its input 2.5 s after that.
Each relay fetched 1 MiB from each holder of its row, and there were only 30 such slices. So all 15 GB crossed the network before any reduce began, though only a quarter of the reduces were running, and all waited for the slowest holder.
A slice is now a quarter of that size. The gain is reasoned. We did not find what kept the sequencer busy just then; a job of 8,750 tasks was published and retired in the same second.

In a quiet night of 2.9 s:

| seconds | what the 1,000 slots did |
|---|---|
| 0 to 0.24 | The 40 jobs opened, each user's fifth last, since a user had four planners. |
| 0.6 to 0.9 | Patch tasks held 660 to 740, while 400 to 1,250 other tasks waited. |
| 1.9 to 2.9 | Nine attempts or fewer ran, all of them patch tasks. |

## Round trips in a row

Measured with 40 ms of delay, for a user's second and third job of one input file. A query counts twice, and the first 3 are the command's connection.

| | before | after | how |
|---|---|---|---|
| from `job run` to the first task | 24 to 26 | 17 to 20 | The plan is made from the files that the check found, while the walk at the pin confirms them. A folder is listed along with its stat. A free output path is tried in one request. |
| from the last map to the reduces' stage | 7 to 8 | 4 to 5 | One request finds that no map has a record. |
| from the last commit to the command's end | 12 to 13 | 7 to 8 | Publication reads while links are checked, and only its commit waits. |
| the same, if tasks read other files, as patch tasks do | 25 to 27 | 15 to 16 | Their reads are recorded meanwhile too. |

A user now has eight planners, and the scheduler keeps its connections to datanodes. Six more could go by guessing the submitter's groups, by pinning before the check, and by locating splits before their files' heads are read.
Each would gain 5 ms on an idle cluster, and we left them.

## At ten times the size

With 2 ms of delay, on 8 cores of a machine at a load of 130, in the test profile. One run each.

| | |
|---|---|
| sealing 138,410 maps for 10,000 reduces | 0.4 s |
| sealing 87,500 maps that each have a record | 4.3 s |
| failing and retiring that job | 2.9 s |
| resuming it, until its reduce is handed out | 10 s |
| publishing and retiring it | 2.4 s |

That is 30 to 120 µs for each task, in pages, so nothing waits a round trip for each. Publication then stopped listing the records of maps that feed reduces.
The first job's first reduce took 13 s to find its input, since each of four holders had 35,000 runs to search for each of 96 reduces. That work is the product of maps and reduces, and is shared among the holders.

## Lending, or reading ahead

A patch task reads 32 cells that its input names, of a file that has 32 for each of the job's tasks. A worker cannot know the next one, so reading ahead means fetching the file.
For the night's largest patch job, 281 workers would each fetch all of it to use a 280th. The cache already fetches a region once it is hot on that worker. So we built lending.

[It had been built before](lending-slots.md), by the measure of a stage's finished tasks, and taken out. That rule could not have helped here: nearly all patch tasks start before the first has ended.
So the worker now watches each attempt, which lends its slot while it waits for answers two thirds of the time.

The objection to that was that a loan cannot be called in, so that two tasks of an hour might share a core and its memory. We put the limit on the borrower instead. Its stage's tasks must take a second or less, and it cannot lend again.
So a night of long tasks is scheduled as before, and a worker stays within twice its slots, which spare slots allowed already. A loan can cost one more message each way.

With 4 ms of delay, 120 tasks that each read 16 small files took 1.9 to 2.4 s on four slots. As tasks of two cores on eight slots, which cannot lend and are not held ahead either, they took 3.5 to 4.2 s.

**Whole nights on one machine showed no gain.** It was at a load of 50 to 115, so no core was idle. Three troubled nights took 9.5, 6.4 and 6.8 s against 12.0, 6.9 and 6.2.
With delay the nights were bound by the one thread that delays packets, whose queue dropped 4% of them. In 5 of 13 such nights the new program stalled for seconds, and the old in none.
In the three whose logs we kept, namenodes had stood down for losing packets. More tasks at once probably made the losses worse. So a task now lends only while its answers take 50 ms or less, where a patch task's took 20 at full size. We did not run those nights again with that rule.

The simulator found one bug in it: a worker that enrolled again kept its attempts and lost its count of lent slots.

## The tail

A busy attempt got its duplicate after three times the usual time, and never before 1.5 s. A job could have three. But at a night's end the cluster is idle, and a duplicate takes far less than its peers did.
So the last tenth of a stage of short tasks now gets backup tasks at 1.25 times the usual time, or sooner on a slow worker. On the scripted board six such attempts get theirs after 0.8 s, where three did after 1.8.
A slow worker is also the last choice for any task, and one of half the speed gets none of a large stage's last tasks.
