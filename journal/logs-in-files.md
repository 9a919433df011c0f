# Tasks' stderr in files

## The problem

Each attempt's last 8 KiB of stderr was in a note, so in the namenodes' rows, for 30 days. At a million attempts a day that is up to 240 GB.
A job's last lines were saved by the commit that ends it, which must work when the namenodes are down to their reserve. So users could fill the reserve, and
four mechanisms had grown to stop them: a credit of 1 MiB, limits on the lines that went with another commit, a trial write, and errors that were cut when that failed.

## The options

| | |
|---|---|
| the worker writes a file for each attempt | A failed attempt commits nothing, so it needs a second transaction. It makes an inode and a block for each attempt. |
| whole timelines in files | Retries are counted from the timeline, so a new scheduler would wait for datanodes. A quiet job would pay for blocks too. |
| **a file for each page, with stderr as its bytes and the rest as its note** | One block for up to 256 KiB of text, and none if there is no text. Nothing changes on the wire. |

## The rules now

- Logs never use the reserve. They are saved by commits of their own, before the job ends.
- If the datanodes refuse them, or take 10 s while the namenodes answer, a job that is ending saves its lines without stderr, and says so in each.
- An error always quotes at most 2 KiB. For 20,000 jobs that is 40 MiB of rows, against a reserve of 1 GiB.
- A job's other records wait for room, but for marks of up to 1 KiB.

The second client stays, as `outside_reserve`. It is what refuses a submission when the namenodes are full, which has nothing to do with logs.

What is given up: a job that ends while the namenodes are full used to keep its last 8 KiB of stderr, for as long as the credit lasted. It now keeps 2 KiB, in its error.

## A few lines stay in the note

The fault check's `--harsh` broke `reclaim` at seed 15402, with up to 6.7 MB on a disk. We copied the disks and read what was left. Of 328 blocks, 316 were pages of as many jobs, each with one line of about 198 bytes.
They were rightly alive, for 30 days. But each took 8 KiB of three disks, and kept a whole segment's table of 64 KiB. The fullest disk also had a summary of 1.3 MB, nearly all struck out.

So up to 256 bytes of stderr now stay in the note, which is about what a block's rows would take there. And a datanode removes a summary once fifteen sixteenths of it are struck out. A segment with one small copy still keeps its table.

## Tests that were replaced

| test | asserted | asserts |
|---|---|---|
| `a_job_that_fails_and_is_resumed_cannot_use_up_the_reserve` | 6,000 to 12,000 bytes of logs in the reserve | none, and exactly 2,048 in the error |
| `many_jobs_that_were_submitted_in_time_cannot_use_up_the_reserve` | 1 byte to 2 MiB of logs, and as much in errors | none, and 2 KiB in each error |
| `stderr_is_in_a_file_and_a_job_ends_without_it_when_the_datanodes_are_down` | that, of 6 bytes | that, of 300 bytes; and that 6 can be read with no datanode |
| `namenode_jobs`, both | half of the jobs start on credit; all publish once there is room | each is seen to be refused, and none starts; all publish once there is room. A third test has a job wait at its manifest |

An independent check found the first form of the last replacement weaker, since it did not wait for the refusals.
