# Keeping clones shared through compaction

## The problem

A file that has had dense scattered writes is in tiny pieces. Leaving those costs a row each, so compaction joined them even where clones shared them, and each clone got its own copy.

## The options

| option | verdict |
|---|---|
| Never compact shared pieces | Millions of rows stay for ever, and reads stay slow. |
| Rewrite all the clones in one step | Nothing leads from a block to the files that use it, and one batch would have no bound. |
| Rows that forward an old block to a new one | Every read would pay for them, and it needs a new format. |
| **Remember, in the coordinator's memory, where each shared piece went** | Chosen. A clone's turn in the queue finds these *twins*, and only points its extents at them. |

Blocks never change, so a twin is right while its block exists, which the sequencer checks. Forgetting one only costs a copy. Two clones that come up together would both copy, so a run first claims its pieces.

## The result

A file of 64 MiB got 300,000 writes of 64 bytes, and two clones. Each figure is one run on a busy machine, until the datanodes had been quiet for 12 s.

| | datanodes' core-seconds | live bytes, beside those before compaction |
|---|---|---|
| before | 44 | 2.3 times |
| after | 7 | 1.6 times, with relinking still under way |
| after, watched for longer | | 0.8 times from second 38 on: 64 MiB for all three |

A clone that was itself overwritten densely still gets its own copy of that part. So does one whose turn comes after a failover, after four million other pieces, or [while the new block is short of sound copies](bugs/relinked-clone-trades-sound-blocks-for-absent-ones.md).
