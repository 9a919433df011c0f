# Explaining a slow night

**The problem.** The dashboard showed one job's attempts, and an hour of commits. It could not say who had held the cluster, how long
tasks had queued or what had been wasted, and it said "healthy" while a task was rerun for as long as uploads arrived in a folder that it
listed. Its raw material was not safe either: one night lost 20,000 of 93,482 attempts from its timelines at a scheduler's takeover.

## Keeping timelines

The scheduler saved each job's new lines twice a second, and a worker forgot an attempt as soon as the scheduler had heard of it. A takeover
is most likely just when the coordinator is slow and saves are behind. Our checks missed it because they judged outputs, and no answer rests
on a timeline. Only the last of these options was built; the others were rejected by reasoning.

| option | why not |
|---|---|
| Put the line in the attempt's own commit | Failed attempts commit nothing, nor do most maps now. It also adds to the coordinator's work for each task. |
| Answer a worker's report only once the line is saved | Slots would be refilled at the coordinator's pace. |
| Stream lines to the standby | A second protocol, and no help when there is one scheduler that restarts. |
| Workers keep their raw reports, and send them again | An ending has side effects: it marks runs lost and accuses workers. A worker also does not know the queueing time, or the scheduler's verdict. |
| **Workers keep the finished line** | Chosen. |

The scheduler sends each line back in its answer to the report that ended the attempt, so there is no new message. A later answer says that
it is saved. A worker keeps at most 2 MiB, and hands all of it in when it enrols. The successor counts each attempt once, whoever tells of it.

That made it safe to save less often. A job whose new lines are all commits is now saved every 5 s rather than every 0.5 s, so it costs the
coordinator at most a tenth of the commits that it did. That is arithmetic, not a measurement. Setbacks are still saved within 0.5 s, since they
count against a task's attempts and its worker may be the thing that died.

One case needed more. A successor that finds every task won would publish and retire the job before any worker had enrolled. Such a job now
waits for the workers, for 2 s at most. `a_timeline_survives_the_death_of_its_scheduler` has both kinds of job, holds back every save, and failed before.
We have not repeated the large night that lost the 20,000.

## Where the night's figures live

Adding up a day of attempts at each look would read every timeline. So each job's status carries its totals, with slot time wasted by cause,
and the page adds up statuses. They are in the filesystem already, and cost no further commit.

Waste is counted in slot time, not CPU time. An attempt whose worker is killed never reports its CPU time, and one that sleeps still keeps others waiting.

Who held the slots at each moment cannot be had from totals. Each scheduler samples that once a second into its own memory, as it already
did for commits, so a standby has the history when it takes over.

## Known gaps

- A line is lost if its worker and the scheduler both die within 5 s of it, as in a power cut. Before, that window was 0.5 s.
- A job's totals leave out attempts that are still running, so a first wave of hour-long tasks shows in the charts but not yet in the tables.
- Listing ended jobs reads all that are remembered, 30 days of them. The answer is cached for ten times its cost.
- The warning about conflicts stays until the job ends, even if the task has won since.
