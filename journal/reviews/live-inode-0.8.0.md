# An independent review of the mount's live node

It covered [the live node](../live-inode.md), a log's followers, the queue of lock waiters, the joining of short blocks and a rename's ctime. All runs used two or three real mounts on one busy machine, and the development build.

## Found and mended

Each took a file that two mounts append to while both also have it open for writing in place. None needed a fault.

| what went wrong | how often | cause | mend |
|---|---|---|---|
| **Stores to a mapping were lost**, and the mount's writers got `ESTALE` from then on. Only `msync` told the mapper. | 6 runs of 6 | After a move the kernel puts an append at the old end. That marked every page as outdated, also those that had just been read and stored to. | Only the pages from the old end on are marked. |
| **A read-only mapping got `SIGBUS`**, readers got `ESTALE`, and calls stalled for 5 s. | `SIGBUS` in 6 runs of 8 | The lease was returned before a live node's appends had committed. Another mount's came first, and the node broke off. This fits the `SIGBUS` that its author saw. | Those appends commit first, as writes in place do. |
| **A reader saw an append where it did not land.** | 4 runs of 6 without mappers that store, once the two above were mended | Only the append that moved the node waited for the wrong pages to go. | Every append waits for that. |
| **The saved file had a torn append.** | once in about 20 runs | Not proved. By reading, a move could count as finished between two requests of one append, and the second was then taken as a write in place. | A move asks for the kernel's size again if an append has been displaced meanwhile. |

With all four mends, ten runs of 20 s lost no store, gave no `SIGBUS` or `ESTALE`, and saved every append whole. Two of them had failovers and pauses.
`mount::counters::nor_is_one_beside_appends` holds the first mend, and its program lost stores in both tries without it. The other three have no test of their own.

## Still open

- In one of those ten runs [a reader saw a torn line](../bugs/reader-beside-a-live-appender-sees-a-torn-line.md).
- In this mix single calls took up to 8.6 s, on a machine with three times more work than cores. Before the mends they took up to 6.9 s.
- While another mount has both the lease and a lock, a descriptor that can write in place reads its old version, though the guide says that it always has the newest. That made
  `a_process_that_maps_under_locks_reads_the_newest_version_by_a_new_descriptor` fail once in 31 runs, since `close` ends a `flock` late. The test now unlocks first.

## What held

- Increments in a mapping beside `pwrite`, logs with followers and no writer in place, SQLite with and without `mmap`, and counters under `flock` were right through failovers and pauses of up to 2 s.
- No `read` of 4 MiB showed parts of two of a command's rewrites.
- A killed waiter delayed the next by 1.1 s, and a waiter on a paused mount by 1.5 s. Eight waiters on two mounts each had 33 or 34 turns.
- A mount that was paused for 20 s lost its unsynced store, `msync` said so, and the other mount's write stayed.
- A rename changed the file's ctime on a third mount, and cost a mapping no store.
- By reading, the queue can only refuse or delay a lock, and `weight_of` only decides when a file is queued.

## Are the changed tests as strict?

| test | verdict |
|---|---|
| Those removed from `locks`, `losses`, `recalls` and `under_locks` | They tested the search of `/proc`, readers that held back locks, and converted locks. The design deletes all three. But one had two appenders and an opener wait side by side for another mount's lease, and its replacement makes its calls one at a time. |
| Most rewritten ones, and `paint_beside` | Stricter: they require success where `ESTALE`, `EBUSY` or `SIGBUS` was expected. |
| Those of a reader beside a lock or a writer | Weaker, as the design says. |
| `nor_does_one_whose_lease_was_broken_while_it_heard_nothing` | It allows two outcomes. Both are sound. |
| `a_reader_beside_an_appender_follows_others_or_is_told_that_it_cannot` | Its reader is now the appender's own descriptor. No test had a separate reader beside appenders and a writer in place, where the bugs above were. |
| `lock_beside_reader`, and planted bug 27 | Weaker, as the design says. The reader now has a version that the locker never had. No planted bug shows that this race can still fail. |
| `verify/mount-model` | Stricter for descriptors that can write in place. **Weaker than the design** for readers: any edit or lock of its own mount lets one show the newest version, though the guide says that a lock moves only those that share its version. It also excuses `ESTALE` for any reader that has met a writer in place. |
| `failed-close-commits-beside-another-appender`, `store-beside-a-lock-is-lost-in-silence` | Each has a narrower trigger and the same check. |

## Not reached

A store to the page that holds a file's old end, beside a displaced append, is still refused, by reading. Nothing ran on parking, delayed networks, WAL databases under faults, or older kernels. The queue of lock waiters is still not in the simulator.
