# Do the last changes before 0.8.0 hold?

An independent review, which wrote none of them, read each change to the product since `995e09c2`, and the changes to the fault check. It found no loss of a file, no stale answer, no leak and no missing audit line.
It mended three things, each with a test that failed before. **Those mends have had no independent check.**

| found | mend | test |
|---|---|---|
| Under random delays the view changed 2.6 times as often as before `c03c60ec`. | A second pause gives everyone time again. [That wins back most of it.](#evictions) | `after_two_pauses_everyone_has_more_time` |
| Since `3784039f` an open that had joined another's fetch began a second timeout in an outage. | One wait covers the whole open. | `two_opens_of_one_file_each_give_up_on_an_outage_after_one_timeout` |
| The fault check had been loosened to excuse keys and links that [a wrong clock had removed](../bugs/coordinators-clock-ends-keys-and-links.md). | A row goes only to make room, and that excuse is gone. | `a_key_that_is_made_while_the_clock_is_far_ahead_takes_no_other_away` |

## Evictions

In the protocol's test world, one of the four processes was held up at random, from 20 ms to a limit, 320 times over 8 seeds. None was faulty. These are the changes of view, returns included.

| longest delay, s | gap, s | before `c03c60ec` | with it | mended |
|---|---|---|---|---|
| 0.25 | 0.5 | 0 | 0 | 0 |
| 0.35 | 0.5 | 5 | 8 | 7 |
| 0.5 | 0.5 | 15 | 34 | 21 |
| 0.35 | 3 | 5 | 14 | 9 |
| 0.5 | 3 | 14 | 46 | 21 |
| all | | 39 | 102 | 58 |

What remains is the price of that change: the second process to be held up for over 250 ms can be evicted too. Delays that grow evict nobody, also when each strikes another process.

## The changed fault tests

| change | was the test wrong? | is it as strict? |
|---|---|---|
| `080f76d8`, append by a shell | Yes. It demanded no conflict of Python's own `O_APPEND`, which by [the manual](../../docs/guides/mount.md) reads the size. | Yes. The judge is the same. |
| `4e4e4d3f`, format 8 | Yes. It expected 7. | Stricter: its test refuses the last format but one. |
| `8d86902a`, a thread for each look | It was weak, and had missed a planted bug. | Yes. The judge is the same, a watch lasts 15 s and not 6, and it goes on after a folder has gone. A multipart upload's condition is still tested at its completion. |
| `a6d64cb1`, a wrong clock | **No: it had found a bug.** | It **was not**. It excused less of "expired", but newly excused a key or link that was gone. Now it excuses only "expired", and only after a jump. |
| `221db2f5`, the model of "up to date" | It was weak. | Stricter, but for one case: a folder's new time now excuses a refusal if the job caused it, which "any write" had covered. |

## Read, and left

- **Regions** are shared only by version, and only after a reader's own open, or in a script its own logged read. They take 32 MiB at most. The simulator does not reach them; unit tests and one of a mount do.
  While a region's other bytes are out of reach, each short read in it can wait 3 s, until the credit of 16 regions is spent.
- **Prefetching across folders.** The namenode checks each file's whole path itself, refuses links on the way, and logs each file. An older namenode would refuse such a fetch, and the file is then opened in the ordinary way.
- **Redialling.** A stalled call ends the longer gap. A client with no call under way can learn 1.35 s late of a namenode that has restarted and taken over at once. A revocation can arrive 0.5 s late if all namenodes were just unreachable.
- **A helper that meets a full disk** ends the run before its commit, so a requeued script never commits twice.
- We found nothing in the high descriptors, the hedges, the reduces' crews, the withdrawn shares, `>>` in a new file, reads on the receiving thread or the pins for a log's readers. Those were only read.

## What ran

The simulator passed 330 new seeds, from 7,710,000 and 7,720,000, in each of `--members`, `--leases`, `--jobs`, `--routes` and `--patched`, and 300 plain ones. That was before the mends. After them it passed 100 more in each of the first three modes and plain, and all its own tests.
Its scripts of leases, prefetching and the troubled night passed on one busy core. No test of real processes ran, nor did the fault check, whose tightened judge has had only its unit tests.
