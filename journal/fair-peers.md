# Comparing fairly with Spark, MapReduce and HDFS

A ratio is only worth as much as the peer's side of it. The first drivers ran a word count of their own, in Spark's
usual idiom, and checked only that the counts added up. That is other work than our night, and easy to beat.

Now the peers get the night's very input, must produce the very same lines, and run code written for speed
(verify/peers/README.md lists what favours whom). A changed count in the expected output was seen to fail the comparison.

## Spark's ways

One trial each, at scale 0.06 on 16 cores of a machine that was busy with other work, so only a rough guide:

| way | seconds |
| --- | --- |
| its own code, cold | 26.4 |
| our programs through `pipe` | 11.8 |
| its own code | 9.0 |
| its own code, two tasks for each core | 5.9 |

The last was not planned. A timeline of our night showed far more attempts running than there were slots during a stall,
whereas a Spark task keeps its slot while it waits for HDFS. So "a slot for each core" on both sides was not fair to
Spark. The trials run in this order on executors that are still warming, which flatters the later ones; `verify/peers/compare`
therefore makes them again each time, and quotes only the runs that follow. More than two tasks for each core was not
tried.

## HDFS's threads in the storm

The first comparison ended at HDFS's trial with a thread for each of the 6,000 tasks, which the machine refused. A trial that fails is
now reported as not run, and HDFS is timed on new daemons at the best of the others. Nothing suggests that it lost by this: with 128,
512 and 2,048 threads it took 18.0, 20.1 and 20.6 s. Fewer than 128 were not tried.

## Reasoned, not measured

- Bytes in place of strings, a hash table in place of `reduceByKey`, and one shuffled array for each pair of map and
  reduce should all beat the usual idiom. Shuffle compression is off, as there is no network to spare.
- MapReduce runs the 4 jobs nearest the mean size. Sizes are heavy-tailed, so the first 4 could be tiny or huge.
- After each run we wait until HDFS has deleted its blocks, and sync, so that neither system pays for the other's run.
