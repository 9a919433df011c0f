# The block manager's parts own their state

**The problem.** The block manager was one struct, `Shared`, with 15 locks in public fields, and its methods lay in 18 files. Any file could take any lock. `scripts/check-imports` found 12 circles,
since the struct named each file's state and each file named the struct.

| option | why, or why not |
|---|---|
| Move the state's types down, and keep `Shared` | The circles go, and every file can still change everything. |
| Three large parts: a registry, a reclaimer and a repairer | Reports, `fsck` and the survey fit none of them, and each would again span several files. |
| A task for each part, with channels between them | Verdicts and receipts are judged inside the sequencer, which cannot wait for another task. |
| **A struct for each file, given only the parts that it calls** | Chosen. `BlockManager::start` makes them in order, so a circle would not compile. |

- Each lock is a private field of one part. The registry alone hands out a guard, since placement and the survey need one consistent look at all datanodes.
- What the passes had in common became parts of its own: `copier` orders all fetches, `transactions` says which have ended, and `bad_copies` keeps its two sets behind methods.
- The same eight background tasks run in the same order. The set of bad copies is now locked for each question, and not for a page of them. Only `fsck`'s count and the sweep asked in pages, and neither rests on one moment.

**Cost.** About 650 more lines, nearly all of them imports, constructors and wrapped lines. It was not timed.
