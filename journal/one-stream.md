# One stream for each worker

## The problem

On 500 nodes the scheduler used a whole core throughout every night, 490 to 990 µs for each task. The board took a tenth of that, and the rest was the price of calls.
A task made 3.5 of them: a poll, and reports that it was running, committing and ended. An idle worker sent 7.3 messages a second, and one more to the standby.
A machine of that cluster answers about 16,000 round trips a second, so the scheduler's was out of packets too.

## Options

| option | messages for a task, both ways | why not |
|---|---|---|
| Keep the calls, and merge the poll with the report | 4 | An answer with orders uses up the waiting call, so another must be sent to replace it. |
| Keep several calls waiting, as credits | 2 | It is a stream, with a timeout and a future for each credit. |
| **A stream of one-way messages** | 2 | chosen |

The stream has a connection of its own, to the scheduler's usual port. Enrolling stays a call, because that finds the active scheduler with hedging and back-off.
It costs one more handshake for each enrolment.

Nothing is sent twice. The simulator loses and reorders frames, so messages are numbered, and after a loss the stream falls silent. The worker then enrols again, which was already the one way to recover.

## Which news can wait

A stream alone leaves three reports for each task. So each kind of news has a deadline, and the rest travels with whatever goes first.

| news | goes | because |
|---|---|---|
| an attempt has ended, or has fallen asleep | at once | The job advances, or a duplicate may be due. |
| a slot is free | after 10 ms, if tasks wait and the worker holds none of them | Otherwise nobody would act on it. |
| an attempt has started, or moved bytes | with the next heartbeat | The report says how long ago it started, so the timeline and the search for stragglers keep their times. |
| the scheduler's confirmation of an end | with the next order, or in answer to the next heartbeat | The worker only keeps the ending a little longer. |

One decision did rest on prompt starts: when a run is lost, the reduces that lack their input are stopped. With late news that would have stopped running reduces.
So the order is now `Recall`, and the worker, which knows, obeys it only for an attempt that has not started.

## An idle worker

A heartbeat is a one-way report, which costs two TCP segments where a call costs three. Its gap is two fifths of `worker_silence`, so 480 ms. The scheduler answers every third.
The heartbeats' own thread sends only while the stream is late.

- Workers used to notice a paused scheduler by a poll that timed out after 1.2 s. With rare answers that takes 2.9 s, which would have slowed every takeover.
  So each worker keeps a long poll at the standby, which answers it on taking over. That is sooner than any timeout.
- The failure detector allowed four times the longest harmless silence. With punctual heartbeats 480 ms apart it would have learnt 1.9 s, in place of 1.2. It now discounts half a gap.
- A worker that pauses for more than 0.72 s can now be suspected, where it took 0.95 s. One that stops is suspected as soon as before.

## Results

`idle-messages` counts the TCP segments of an idle cluster for each storage node. With this change alone they fell from 45 a second to 26. With the datanodes' changes too they are 12.

A night on 8 workers now takes 1.02 to 1.05 messages to the scheduler for each task, and 0.9 to 1.0 from it. With 80 slots on 8 busy cores it took 1.5 each way.
Tasks there wait for a processor, and we think that they are then reported asleep, or returned.

The scheduler's processor time was measured only on one machine, with a load of about 100 on 32 cores, and the new program only in the profile `dev`.

| work | 0.7.0, profile `quick` | now, profile `dev` |
|---|---|---|
| 150 idle workers, ms a second | 183 | 34 to 40 |
| 13,200 to 17,600 tiny tasks of 8 jobs on those workers, µs a task | 105 | 67 to 92 |
| a night of 1,206 tasks in 40 jobs on 8 workers, µs a task | 736 | 685 |

We had expected the last row to fall too. Its profile is flat: the board takes a fifth, and the rest is spread over sockets, the runtime and each job's own transactions.
So with 30 tasks to a job, the aim of 100 µs is far off, and whether it is met at full size remains to be measured.
