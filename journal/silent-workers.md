# Is that worker dead, or only late?

## The problem

The scheduler gave a worker up after 1.2 s of silence, or when its connection closed. `verify/crowd` failed one run of three for that, and on 500 machines five
healthy workers were given up. A patch, the *crush* rule, allowed 10 s whenever many workers were late at once, and so a rack that really froze waited 16 s
([scale.md](scale.md#the-crowd-on-8-cores)). One timeout cannot be both short and long.

The crowd's check had also grown loose: since 7c2c3d2, an attempt that was given up passed if it committed before its retry. We made it strict first (a75bfa9), and a second
reader accepted that. **The old program then failed three runs of three**, of which two would have passed before. Reading the code, we found five ways to lose healthy work.

| how | cure |
|---|---|
| A worker's only sign of life was its poll, on the threads that also start processes and move blocks | heartbeats on a thread and a connection of their own |
| Silence was read from the clock, though the scheduler might be the slow one. Only a gap of 0.4 s between its own ticks excused it | silence is counted in ticks, which wait in the same queues as the messages |
| A worker hangs up on a scheduler that is silent for 2 s, and that was taken for its death | death is when the heartbeats' connection has closed too |
| Orders that went down with a connection became interrupted attempts | an enrolment says whether it is the same process; then they never ran, and are withdrawn |
| Whatever the cause, the verdict could not be undone | suspicion |

Each has a test, but for the first. We did not measure them one by one, and do not know which caught the five at 500 machines.

## What to do about silence

The options were weighed by reasoning. Only the last was built.

| option | why not, or why |
|---|---|
| A longer timeout | Every frozen worker costs that long. |
| A longer one when many are late | A frozen rack is many. And the first to be late is not excused. |
| Duplicate a silent worker's attempts at once | Nothing is lost, but under overload it adds load, and an hour's task is done twice for a second's silence. |
| **Suspect it, and do without it only when a job has to** | A mistake costs nothing while jobs have other work, and otherwise about as long as the silence lasted. |

A *suspect* gets no new work. Its tasks go to the back of their jobs' queues, and what is started for them *stands in*: both race for the "won" record. Its runs are recomputed only for a job that has
no other maps to hand out, or a reduce that lacks its input. When it speaks, all counts as before. Stand-ins are called off a second later, since a worker that wakes may find its transactions expired.
It is given up after 30 s.

Stand-ins are not counted as duplicates, on purpose: the crowd fails on a single one, so the cure cannot pass as a change of names.

Suspicion comes after 1.2 s, or four times the longest silence that has lately *ended*, whichever is more; that patience halves each second. Starved workers keep
speaking late, and so keep it up. Frozen ones say nothing, however many they are. That is the difference which the crush rule missed.

## The scheduler was given up too

The old program's logs showed what we had not been looking for: in two of the three runs **the standby had deposed a healthy scheduler**. The holder had 0.6 s to answer a challenge
in the filesystem, while commits took seconds. It now has four times as long as the challenge took to commit, up to 10 s, and the standby withdraws as soon as the holder answers it.
A new scheduler used to give workers 0.5 s to say what they run; it now waits while they keep coming. The crowd fails on a takeover as well, and is the only test of the longer challenge.

## Measured

`verify/crowd`, on virtual machines of 8 cores, three at a time. These are all the runs that were made there.

| program | passed | workers given up; suspected | schedulers deposed | from the gate to publication, s |
|---|---|---|---|---|
| before | **0 of 3** | 2 and 1; in the third, 25 attempts interrupted | 0, 2, 1 | 12.3, 8.7, 11.4 |
| 2714ead, with suspicion | 3 of 3 | none; none | none | 12.8, 8.1, 9.0 |
| 99c00c1, with the longer challenge | 6 of 6 | none; none | none, in ten challenges | 8.9, 11.7, 10.2, 12.1, 16.2, 9.8 |

The last two were built just before those commits were rebased. On one busy machine of 32 cores it then passed once at 4c0cce3 and three times of three at f6d2868, with nobody suspected
([runs/scale.md](runs/scale.md#a-crowd-on-one-machine)).

What a real fault costs, in seconds for a job on 4 workers of 8 slots, alternately, on a machine at load 50:

| after 0.3 s | before | 99c00c1 |
|---|---|---|
| 32 tasks of `sleep 1`; a worker is killed | 2.06, 2.05, 2.05 | 2.04, 2.08, 2.05 |
| ... is frozen | 2.57, 2.43, 2.42 | 2.47, 2.62, 2.61 |
| ... the scheduler is frozen | 1.92, 2.05, 1.92 | 2.12, 2.01, 2.02 |
| a worker is frozen with runs that 8 reduces need | 1.84, 1.35, 1.32 | 1.87, 1.84, 1.51 |

So a frozen worker costs 0.1 to 0.3 s more than it did, perhaps since a busy machine's ticks are late. A killed one takes the same path as before. Three troubled nights each, in turn, lost 16, 19 and 17 attempts with
their worker before, and 18, 16 and 17 after, and suspected nobody. At load 70 to 85 their seconds (25.0, 18.1, 15.5 against 17.0, 22.9, 17.1) show nothing either way.

## What is left

- Reduces that are still fetching from a suspect are stopped and begun again, since their orders name it. They have not started their commands, but they count as interrupted.
- In the crowd the scheduler could not read its lease for up to 11 s, and turned workers away meanwhile. That loses nothing, but a slower filesystem would outlast the challenge's 10 s.
- A worker whose heartbeats go on while the rest of it is stuck is suspected only after 11 s.
- Namenodes and datanodes have their own rules. In one of the last three crowds a coordinator that sent nothing for 1.5 s was replaced, and in two a few datanodes were down for a moment. The check allows both.
