# Which of the leads about blocks are bugs?

Independent readings of the code had left these suspicions.

| lead | how it was judged | verdict |
|---|---|---|
| Decoding on twelve datanodes deletes a fragment without reading the others | a trial | [A loss](../bugs/decoding-destroys-a-block-with-unnoticed-rot.md), fixed |
| The search for a restore's losses misses a snapshot of a removed tree | a scripted test | [A wrong answer](../bugs/restore-misses-snapshot-of-a-removed-tree.md), fixed |
| Unasked rebalancing does not see repairs of fragments | a scripted test | [A bug](../bugs/levelling-runs-beside-repair-of-fragments.md), fixed |
| `set-coding -r` stops at a path that is too long | a trial | [A bug](../bugs/set-coding-stops-at-a-long-path.md), fixed |
| A block that becomes sparse when another file is removed is never compacted | a trial | True: a copy that was cut to 100 bytes still kept its block of 1 MiB 20 s after the original had gone. A file uses that block and `df` counts it, so no promise is broken. No index leads from a block to its files |
| `wait-safe` misses a writer that has been silent for 20 s | a trial | No longer: it waited, and the file was saved |
| `wait-safe` misses a block whose second copy is being uploaded | reading only | `OpenBlocks::protect` waits for any block of which one whole copy has been reported |
| Scrubbing does not see rot under a cached page, or read slots | reading only | `CopyRecord::verify` drops the cached pages first, and `BlockStore::verify` mends the slot |
| Rot in a copy that no row lists is known only in memory | reading only | A datanode reads each such copy that it is told to keep, before it is trusted |
| Kept parts go after 15 minutes without word from their writer | reading only | Nothing of them has been confirmed, and no commit passes without receipts |
| The copies that a read-only datanode was relieved of no longer count | an earlier trial | They go only once the block has all its copies elsewhere, so a loss takes all of those |
| An `open` that hangs keeps a new disk on that folder from being served | a trial | [A bug](../bugs/hung-open-keeps-a-new-disk-out.md), fixed |
| Each piece of a repair waits for a source that has fallen silent | a trial | Not shown: with one of two holders paused, three copies of a block of 64 MiB took 3 s |
| A reader in a crowd checks only CRCs, and can slow the others | not tried | |
