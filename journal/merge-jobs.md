# Merging the job system

Two lines of work met here: the fixes of release 0.1.0, and the work on operations and speed that had been set aside.
Where both solved one problem, the fixes won. This records what that left to decide.

## A released job has no warrant

A worker now acts for a user only by a job's *warrant*: the submitter, and a secret whose hash ends the name of the job's pin.
The line that added warrants stored them in the job's record, in place of the pin's name. Release 0.1.0 can read no such record,
and none of its pins holds a hash.

| option | why not |
|---|---|
| Store the warrant last, in format 2 | A job that is submitted before `finalize` would have none. So that needs a second mechanism as well. |
| Accept any pin without a hash, for its own user | A worker could claim any groups, or the administrator's role. |
| Make a second pin, with a hash | Release 0.1.0 would never delete it after going back, and it holds blocks. |
| **Derive the warrant from the record, and vouch for old pins** | Chosen. |

`Job::warrant` derives the secret from `Job::secret`, which format 1 has and the submitter cannot read. So every new job has a
pin that proves its warrant, in either format. Only the generation of the submitter's key is new, in format 2. The cost is that
the secret has 64 random bits and not 128. It lasts one job, and is of use only together with a worker's key.

For a pin without a hash, the scheduler makes the folder `active/ID/warrant-HASH` before it plans the job. The coordinator
accepts that in place of the hash, if a scheduler owns it. It goes with the job's folder, whichever release retires the job.
The first version left the pin's name out of that hash. A resumed job takes its folder along, so the old secret would have stayed good.

## Records

Format 1 begins with `jobs 5`, as released. Later formats begin with `jobs/` and their number. `jobs` and a number alone, as
was proposed, would have read `jobs 5` as format 13,600.

A record in format 1 silently drops newer fields. So `own_data` is refused until `finalize`. A spec's digest is taken in the
oldest format that holds all of it. Taken always in format 1, two specs that differ only in `own_data` would join each other. Taken
always in format 2, no released job could be joined.

One cluster was passed back and forth between release 0.1.0 and the merged program: old to new, new to old, and old, new, old,
new, `finalize`. Each time it held a published, a resumable, a running, a sealed and a waiting job, of a user who needed the groups in
her key. All were joined, resumed or finished with the right output. No finished task ran again, and a later change to a file
that a task had read made the published job stale.

## Eras

The other line took a session id's top bits for the number of restores, and deposed a scheduler whose session was of another *era*.
The fixes put the clock in those bits. So a coordinator's failover 8,192 s into a term would have deposed the scheduler, and failed every job. Eras are gone.
`long_sessions.rs` fails over to namenodes whose clocks are six hours ahead.

## A draining worker

It commits its unsaved maps by itself, without `ExpectLasting` or `KeepRemoved`. That is sound, since a map stays unsaved only if
it never used its transaction. What it read through `data` is in the win, and so reaches the record. `draining.rs` checks that the job still goes
stale by it, after a change of scheduler. It now takes the run's lock on saving, so that it and an order to save do not both upload.

The first versions of this test and of the one for eras both passed with the fault planted. With four maps, all had finished
before the drain, so the seal held what they had read. And no session was opened after the failover, since sessions outlive it. Both now fail with the fault planted.

## FIFOs and sockets

What a task saw has two new kinds of thing, at the end of the list, so released digests keep their values.

## Tests that changed

| test | change | why |
|---|---|---|
| `a_task_that_keeps_filling_the_datanodes_fails_and_one_that_only_finds_them_full_waits` | removed | It tested the other line's verdict on room. `a_task_waits_minutes_for_room_on_the_datanodes_but_not_for_ever` has the rule that stays. |
| `what_finished_tasks_read_through_data_must_be_unchanged_to_resume_or_join` | the fixes' version | A changed listing refuses the job, where the other line only warned. |
| `a_job_that_passes_its_submitters_quota_fails_and_names_it` | expects one file, not none | `/.pactfs/removed/USER` is the user's, and lasts. |
| `workers_that_cannot_hide_processes_run_one_users_tasks_at_a_time` | the log filter names `pactfs_worker` | The crate was split. |
| `mount/{all_users,posix}.rs`, and five tests in `everyday.rs`, `growth.rs` and `lost_answers.rs` | removed | They tested the mount that was left out. Four tests of the fixes were lost with `posix.rs`, as an [independent review](reviews/merge.md) found. |
