# Reviewing the work on speed and scale

The changes from `d27caea` to `799c8c8` were read by someone who wrote none of them, looking for lost data, wrong answers, hangs and
unbounded growth. They touch the commit pipeline, pins, the shuffle, the sorter, the mount and the allocator.

## What was found

Two bugs, both in the [detour](cut-links.md) through the filesystem, and both by reading. Each has a scripted test that failed before `4ae5b80`;
neither was seen on a cluster. They need a scheduler that has been deposed and does not know it yet, which lasts a few seconds at most.

| bug | cause | mended by |
|---|---|---|
| A reduce could commit what it did through its transaction while a run that it read was unsaved. Had the job then fallen back, that reduce would not have been done again | Asked about a map whose win it had never heard of, the scheduler said "saved" | saying so only of a map that it knows to have won |
| A reduce could wait for ever for a holder that it cannot reach | The holder was told to save only once, and its report could go to the deposed scheduler | telling it again after 10 s |

The lesson is in the first. The board's rule was that nothing in it need be right for answers to be right. The detour made one of its
answers something that a commit rests on, and a default that had been harmless became a claim.

Nothing was found in the rest. What we tried to break:

| change | why it holds |
|---|---|
| Turns | Validation knows nothing of them. A holder is never held back, so no two wait for each other |
| Up to 16 batches in flight | The protocol bounds undecided *bytes* itself, so a view's tail still fits in a frame |
| A snapshot's shared first folders | They belong to one position of one reign, and each use is still noted as a read |
| Pinning only the names that a batch changes | The transaction's own pin lasts until its batch is decided |
| A connection's calls on one task | Receiving is safe to cancel, and calls that outlive their connection are handed on |
| Renewals on a connection of their own | Calls could overtake each other already, and no session ends with a connection |
| Thinned samples for a sort's ranges | They follow from the maps' records in the maps' order, so a successor cuts the same ranges |
| A worker's copy of the program | It is tried before it is renamed into place, and any failure leaves the link |
| Counted repeats, radix sort, offset-value codes | They agreed with a plain stable sort, with the general property raised to 3,000 cases |

Still open, by reading:

- A user can earn turns on any row that it may read, by losing on purpose while that row changes, and so delay its writers by two seconds in
  every four. It is one more way to be [greedy](security.md).
- A commit that only read is now recorded, so it waits or is refused while the cluster cannot write. Reads outside a transaction are not.
- A client that renews now keeps two connections to the coordinator, and a busy worker a copy of the program on its disk. Neither was
  measured at scale.
- `AskAfter` needed no ticket, and told any user whether a block with a guessed id was in a datanode's queue. It takes one now.

## Changed fault tests

| change | verdict |
|---|---|
| `55f6234`: two tests in `lost_runs.rs` lose their run by the holder's failure to save it, and no longer by a reduce's complaint | As strict. Every assertion remains, and the old cause, an unreachable holder, has tests of its own, scripted and with real workers. Planted: a run lost twice is not saved; a win from before falling back is believed. Each failed its test |
| `7c2c3d2`: an attempt that was given up and committed after all no longer counts as interrupted | **It weakened `verify/crowd`**, which would have passed though a worker was lost and its tasks ran again. Since `4ae5b80` that fails on any attempt beyond one for each task and the stragglers' duplicates. A worker that is given up and returns before any task is handed out again now passes |
| `4ae5b80`: the crowd also fails on any rerun that is not a duplicate (a third reader's verdict) | **Still less strict than before `7c2c3d2`, and not mended.** An attempt that was given up passes if it commits before its retry is assigned, or while a duplicate runs; and a duplicate that reports twice can hide a rerun. It should fail on any interruption at all |
| `f0eb7d4`: the crowd fails again when `status` gets no answer | Stricter: it takes back a tolerance |
| `660d414`: the simulator judges what is said of commits that only read | Stricter. Transactions that write are judged as before |
| `d706950`, `67d0ed7`: the simulator retries one transaction in 20 until it wins, and draws the pipeline's new settings | As strict. The old depths of 1, 2 and 8 still occur. A seed now tells another story |
| `c5dbb39`: a part of 9 bytes for a block of 10 is refused again; the repair test's nonsense has a frame's headers | Stricter, and it undoes the one weakening in [the last review](jobs-review.md) |
| `3cb97e7`: the test for zeros in a growing file runs on every kernel; `fio` maps files only from Linux 6.6 | Stricter from 6.6, and the same there for `fio`. Before 6.6 an everyday mount now refuses shared mappings, so that case is gone with the feature |
| `c6df199`: the sorter's keys end around other lengths | As strict: they moved with the digit, from 7 bytes to 10 |
| `91fd898`: the fault check allows a size to count unclosed writes, and a name of unknown fate to be seen | As strict. Both apply only to calls on an everyday mount, which it did not make before |
| `3627254`: an error in a race between mounts is excused if one of them was killed or long paused at any time since the race began, and not only during that call | **Wider, and the old rule was wrong**: a race keeps the folder of a mount that has died, so its later calls must fail. Every race uses both mounts, and what it saw is judged as before. It excuses a little too much: a mount that was killed and came back while the race waited for its folders |
| `781670d`: placement's test expects "wait" while datanodes with room are only down | As strict. It still demands `no_space`, once they are written off |
| `a31a6e9`: the fault check syncs after freeing a full disk | As strict. That removes a full disk which the record did not show, and a new fault makes the same state on purpose |
