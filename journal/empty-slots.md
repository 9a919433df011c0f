# Empty slots, routes and slow machines

[At full size](full-size.md) half of the slots stood empty while tasks waited, the scheduler sent 34 MB/s as reduces began, and a few slow machines made a third of a night.
The causes below were found by reading the code, and each was confirmed on the scripted board. None of the changes has been measured at full size.

## Why slots stood empty

| cause | change | on the scripted board |
|---|---|---|
| A job that shuffles left other workers idle if its crew of 32 would end the stage within a second. Two stages could so take all of a night's aim. | It waits a quarter of a second. A recruit costs only a session and some handshakes. | 2,400 maps of 50 ms on 200 workers take at most 7 ticks, where the first crew alone needs 19. |
| A task fetches its input before it takes a slot, but counts against its worker meanwhile. A worker held a next task only after two exits in a quarter of a second. So slow fetches lowered the rate of exits, which kept the worker from holding the task that would have hidden them. | A brief task's exit counts twice, as long as its job has another wave of tasks waiting. | After one task that fetched for 600 ms and ran for 100, a worker of two slots holds three. It held two. |
| Each freed slot waited for a report and a poll, at a scheduler that had no time. | [One stream](one-stream.md). | |

Congestion control also empties slots, on purpose, when more than 512 commits wait. On workers of two slots its least limit is half of them. We left it alone.

## The routes

A job's routes name every map's run, at about 15 bytes each, and each worker that runs a reduce needs them. For 10,000 maps on 500 workers that is 75 MB.

| option | why not |
|---|---|
| Store them in the filesystem | Every worker would call the coordinator, and three datanodes would send it all. |
| Name each holder's runs by a digest | It is the best answer, since reduces repeat those lists to holders too. But it changes what the shuffle's proof rests on. |
| **Pass them down a tree of workers** | chosen |

The scheduler sends 1 MiB of each job's routes, and every later worker fetches them from an earlier one, eight from each. So a small job takes no extra hop.
A worker that cannot fetch them ends its reduce as lacking input, and the scheduler then sends that job's routes itself. A paused worker costs those below it 3 s.
Half of the simulator's schedulers send routes to only one worker.

## Duplicates by expected end

A busy attempt got a duplicate after three times its expected time. On a machine of half the speed it never did, and a duplicate that late would not have won.
So the scheduler now keeps a moving average of how late each worker's attempts are. In a free slot, an attempt on a slow worker gets its duplicate at once, if that is expected
to end sooner by half a second and by half of a task's time. That takes a worker of about half the speed, or less.
With one of 16 workers at 0.36 of the speed, a job of three waves of 1 s takes under 4.5 s on the scripted board, and took 5.65.
