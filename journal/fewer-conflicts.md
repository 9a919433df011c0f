# Conflicts: fewer, sooner, and explained

## Merging missing parents

Tasks that each put a file into the same new folder all read that its name was free, so all but one ran again. Two ways were considered,
and the second was built.

- **Run the transaction's operations again on the newer snapshot, and compare the answers.** It is general, but the coordinator must
  keep every operation of every open transaction, and the second run can lose too.
- **Rename our folder to the winner's at commit.** The transaction notes which folders `mkdir -p` made and nothing else looked at.
  Validation moves the names that were read in them over to the winner's folder, and checks rights there. A transaction that made no
  parents pays nothing.

If the winner's folder refuses the later user, or would pass on another group, the answer is a conflict, and the retry gets the exact result.
The random test has a workload for this. The simulator's writes already made their parents, and its model already ran them in commit
order, so it needed no change. A planted bug that merges over a taken name fails its first seed.

## Stopping a doomed attempt

- **An index from rows to their readers**, consulted at each commit, would stop an attempt at once. But the sequencer would pay for
  every reader of a changed row, and every read would write to a shared structure.
- **Validate early, outside the sequencer** (built). A session asks once a second about its watched transactions that have read
  anything. The check shares the sequencer's table of recent writes, and looks a row up again only if it may have changed since the last
  check. Only a transaction that looks stale reaches the sequencer, once.

The coordinator only advises, and the client aborts. Had the coordinator aborted, a renewal could have reported "aborted by someone else"
first, which is not retried. After a failover the answer asks the client to replay its log, so a silent task is watched again.

Watching is asked for by attempts and by `pactfs run`. It is not the default, because a program that has written may rely on reading its
snapshot to the end. The cost of 6,000 watched transactions has not been measured.

**A bug of our own.** At first the commit also skipped reads that an early check had passed. A name that passed only because it could be merged
was then never looked at again, and if a later step ruled the merge out, the commit replaced the rival's folder. The random tests' usual
60 seeds missed it, and 1,500 found it, first at seed 96. Now a commit validates everything, and a scripted test has the case. 3,000 seeds of each workload pass.

## Saying who

Writing each row's author into the row would cost disk for ever, and a removed row has nowhere to keep one. The sequencer instead remembers the
last writer of recently changed rows in memory, at one hash insertion for each. Since attempts are stopped within seconds, recent is enough.
It names the last writer of a file or folder, who may not be the one whose change caused the conflict.
