# Block references: why a committed block is never freed

This is the namespace's half of the argument: when a block's row goes and its copies are doomed. What datanodes delete,
and on whose word, is the keeper's half.

## The problem

Clones share blocks, a write cuts an extent into several, and snapshots and open transactions see old versions for
hours. Space must still come back within seconds, and nothing may scan 150 million blocks to find it.

## Options

Reasoned, not measured.

- **Mark and sweep** costs in proportion to the namespace, and frees a block because a scan did not find it.
- **Count the newest extents, and nominate a block at zero.** A snapshot or an open clone may still need it, so a second
  commit must find out whether any pin can see an extent that refers to it. That takes an index from blocks back to
  old extents, or else waiting for the oldest pin, which lets one old snapshot keep all later garbage.
- **Count every stored version of every extent** (chosen). The pruner already decides, version by version, what no pin
  can see. Tying the count to that decision leaves no second state and no second check: zero is final. The price is one
  more write of the block's row when each old extent is forgotten.

## The argument

**Invariant.** After every batch, a block's row counts exactly the stored extent versions that name it, newest or
superseded, and the block has a row if and only if that count is above zero.

1. Counts change in three places: `add_extent`, `remove_extent` and `forget`. Each puts the change of count in the same
   batch as the change of the extent, so a crash or a failover keeps both or neither.
2. Removing an extent only moves its reference from live to superseded. The exception is an extent that the open batch
   itself wrote: it never becomes a version, and no snapshot can have seen it.
3. A superseded reference goes only with the `Forget` of its version, once. A second order finds the version either in
   a batch in flight or gone from the store, and does nothing.
4. An operation's changes are summed before they are applied, so splitting or moving an extent never passes through zero.
5. A version is forgotten only if no pin can see it. So at zero no file, named snapshot or open reader can reach the block.
6. Nothing can refer to it again. A new extent names one of three things. It may be the transaction's own block, whose
   id is never reused and whose transaction commits once. It may be the block of a newest extent being cut or rewritten,
   whose count is above zero. Or it is a block that a clone saw at its snapshot, whose pin keeps that version counted.
   The commit checks all the same that a cloned block has a row, and otherwise fails as `expired`.
7. The batch that removes the row writes a doomed row for each copy. Datanodes hear only of decided batches, and
   `add_copy` refuses a doomed copy and a block without a row.

The namespace relies on its caller for three things: to forget only what no pin can see, to keep a transaction's pin
until its commit is in a batch, and to commit a transaction at most once. If the first two fail, a reader at an old
snapshot may get a wrong answer, but the newest files keep their blocks, since live references do not depend on pins.

## Copies wanted

Clones of one block may want different numbers of copies. A single figure in the row could be raised but never safely
lowered. So each extent records what its file wants, the block counts live references by that figure, and it wants the
greatest. Changing a file's copies queues a chore that rewrites its extents a page at a time.

## How it is checked

`recount` works out every count, index and total afresh from the extents and their superseded versions. The namespace's
tests call it after every batch, and the random ones end by removing everything and requiring that no block, version or
doomed copy is left. They caught each of four planted mistakes here: not counting a superseded version, counting one
that the open batch replaced, forgetting one twice, and taking apart a file that had another link.

## Known limit

A file is queued for compaction when its own commit leaves a block less than half used. If a block becomes that sparse
because *another* file that shared it was removed, nothing queues the file that remains, until it is next written there.
