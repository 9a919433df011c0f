# Which job a name stands for

**The problem.** `job wait` and `job run` could exit 0 and say "published" when the caller's output did not exist or was stale. All users shared
one set of names, and a failed job freed its name, so one user's `wait` could answer for another's job. `wait` also looked the name up afresh at each
poll. And submitting a published job again joined it without looking at anything, although its input had changed or its output was gone.
Separately, `replace = true` gave the new output mode 755, whatever the old one had.

**Why our checks missed it.** The tests and the fault check gave nearly every job a name of its own, and none touched an input or an output between two
submissions. The one test with two users checked that a name was refused to the second, which was the design. No test looked at an output's mode.

**Names.** A record is `named/USER:NAME`. One flat folder, rather than one for each user, keeps `job list` at one request for each 512 jobs. A job has an
id, which `wait` takes from its first answer. The record remembers the final status of the name's last eight jobs, so a waiter that was paused still
gets its own answer. After more than eight it gets an error, never another job's answer.

**Telling that a published job is stale.** These were weighed on paper, and only the last was built.

| option | why not |
|---|---|
| Compare times | Anyone can set them, and `put` and `cp` now keep them. |
| Keep the job's pin, and compare the two snapshots | A pin keeps everybody's deleted data, here for 30 days. |
| Store a version for each input file | The coordinator's record of a file's last change has no history. A scheduler that planned after a takeover would store a version later than the job's pin. |
| Store the pin's position, and a digest of the paths and inodes | Chosen. A file is unchanged if its path names the same inode, and its last change is no later than that position. |

The output is compared in the same way, with the position of its publication, by walking it when somebody asks. The interface asks only about an output
that is gone or replaced. We refuse after any change inside it, because a version cannot tell a removed part from an added index, and a needless
refusal does less harm than a wrong "published".

A job's publication is announced before the job is retired. A submission in that gap would have joined a job that "has not ended", and reported its old
output. So a submission waits for the retirement.

**Cancelling with no scheduler.** The submitter owns the job's `work` folder, so one transaction of theirs can leave a mark there that publication reads,
and move the folder of wins away from the attempts. A request left for the next scheduler would have been simpler, but `cancel` could not then have said
whether it had won.

**Known gaps.** What tasks read through their own transactions is not recorded. Commands that are running when a job is cancelled without a scheduler run
on until one takes over, or until they fail to commit. Records of the earlier form are refused with a message, and are left out of `job list`.
