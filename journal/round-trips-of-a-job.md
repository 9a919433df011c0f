# The round trips of a job

Publishing listed each folder of the output in turn, which cost [the largest night](full-size.md) 23 s. With 2 ms of delay, 3,000 folders took 19.6 s.

The same loop was in six more places: the walk of an input, each link in it, each part of a glob, each entry of `input`, each list of `each-line`, and the check that a published job is
up to date. They now share a lister, which asks about 512 folders in one request, or they batch their stats. A test holds a job with 3,000 folders and 1,500 links to under 500 calls.

Concurrent calls would have been less code. But a transaction merges 64 of them into one request, whose answer can then pass its limit, and publishing takes a refused listing for a folder that has gone.

Sealing, retiring and the locates of saved runs already worked in pages. The search for what a *failed* job's tasks may have wanted still lists one folder at a time.

## From submission to the first task

These are round trips in a row, measured with 40 ms of delay, for a user's second job with one shipped file. A query counts twice, since the coordinator confirms its reign.

| | before | after |
|---|---|---|
| until the job is checked | 20 | 9.5 |
| until it is recorded and planned | 17 | 14 |
| until its first task starts | 3.5 | 4 |
| from the last commit until `job run` exits | 12 | 11 |

The gain is from asking independent questions together. A worker's first job for a user takes 10 more, for a session and connections.
At 2.5 ms all of this is 0.1 s. So most of the 0.4 s at full size was probably the queue at the coordinator's machine, where an echo took 19 ms.

Publishing could save four more by reading the tasks' records beside the check of links. We did not, since that check guards against a rollback only if it follows the transaction's snapshot.
