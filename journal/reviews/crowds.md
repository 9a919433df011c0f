# Readers that pass a block to one another

An independent reading of the datanode's `crowds` and `passing`, and of the client's `crowds`. [The design](../crowds.md) has its own entry.

| question | answer |
|---|---|
| Can a reader get bytes that its ticket does not name? | No. `AwaitTurn`, `Take` and `Deposit` share one gate, which wants the caller's own fresh read tickets for every byte. The cache is keyed by each chunk's start and end, so a shorter range never yields a whole chunk. |
| Can it learn the hash of such bytes? | No. The store refuses to read a range that ends inside a chunk. |
| Can it end another's turn? | No. `EndTurn` needs no ticket, but the turn's bearer must match. |
| Can a depositor choose the sum? | The passer hashes deposits itself, and the sum comes from the holder's disk. But see the first find. |
| Is memory bounded? | The cache counts a deposit as at least one chunk, and copies its body. Sightings, sums and trackers have caps. But see the second find. |

## Found and fixed

1. **A holder remembered sums by block, and not by copy.** A writer can store other bytes under its block's id on a datanode that it leaves out of the commit. If it kept that crowd alive until a repair brought
   the true copy there, readers were told the false copy's sum, and took the writer's deposit. A sum now counts only for the copy that it was made from.
   The test is `nor_are_the_bytes_of_a_copy_that_the_holder_had_earlier_under_the_same_id`.
2. **Only time limited the turns that nobody ended**, and abandoned requests kept their memory. A tracker now keeps 4,096 turns, and drops such requests every second. This has no test of its own.

## Left

- The passer compares the sum, and the reader checks only CRCs. So every datanode is trusted with every hot block.
- A reader can slow others, by overwriting deposits, blaming a passer or naming passers that do not exist.
- Requests that wait are capped at 256 for each of a tracker's 128 machines, which is about 3 MiB. Their total over all trackers has no lower cap of its own.
