# Stores to an outdated version are not merged

## The problem

Three bugs lost stores in silence, and the fix of one killed programs that only looked. All had a mapping of an outdated version. Each earlier fix guessed from `/proc` whether a program was about to store, and each wrong guess was a new bug.

The kernel gives no better means. `mmap`, `mprotect` and a store to a cached page send no request, and the result of a write-back at `munmap` or exit is ignored. So such a store can only be prevented, saved or lost.

## Options

Only the last two were built.

| rule | outcome |
|---|---|
| A descriptor that could be mapped never gives the lease up | It ends every loss. But any idle `r+` or `a+` descriptor would shut out all other writers, and programs that open first and lock later would deadlock. |
| Never drop or reload the pages of a node that is open for writing | A lock must show its last holder's bytes through the same descriptor, which cannot move to another node. It also saves no store. |
| Send `SIGBUS` when a write-back is refused | It is too late at exit, and the request does not say who has stored. |
| Merge, let the later store win, and delete every guess | The simplest. But a counter that is raised in an outdated page would undo a confirmed write, where it now gets `SIGBUS`. |
| Merge, refuse a conflict, and delete every guess | That counter's store would be lost in silence, where it now gets `SIGBUS`. |
| Merge by comparing bytes, and keep `SIGBUS` only for pages that another has changed | Built in 568c6bf7, and undone. An independent test had an old store land in a file that had since been rewritten, since equal bytes passed for unwritten. A refused `write` committed with its page. And [stores that had got `SIGBUS` were lost](bugs/read-then-map-gets-sigbus.md). |
| Merge by comparing extents, and keep `SIGBUS` as it is | Built in 947b3609, and undone. It saved the stores of all three bugs' scripts, and passed the scripts that had broken the first form. But any merge weakens M15, which says that such a write is refused. `close` failed for stores that had committed, since a store of a byte's old value cannot be seen. Holes, compaction and a busy appender still lost stores. And it needed more special cases than the first. |

## The outcome

No rule was found that ends these losses together, and the mount refuses such stores as before. No guess was deleted.

## What cannot be fixed

Take two programs that open a file, let another client overwrite a byte, read it, map it, close it and exit. One also stores to that byte.
The other's write must succeed (M16), and so must the read (M8), which leaves its page in the cache. The mount first tells the two apart by the write-back at exit, when the exit status is fixed. To save the store breaks M15, and nobody can be told of its refusal.

That proves it only for a program that exits with its mapping. An independent test showed that `munmap` waits for the mount's answer to its write-back, and that a `SIGBUS` sent meanwhile ends the program.
So the mount could signal it, as was tried next.

## A signal at `munmap`

Before it answered a write-back to a node without the lease, a trial build asked for the file's version. If that had changed, it sent `SIGBUS` to each opener or heir that `/proc/PID/task/*/syscall` showed to be in `munmap`.
The request names no process, and `munmap` has taken the mapping out of `/proc` by then, so the mount cannot know whose stores those are. A narrower form signalled only if no process had a descriptor or another mapping of the file left, by which it could hear of the loss.

Each program opened a file, let another mount write it, and stored to a mapping. Each ran three times in each form, always with the same outcome.

| the program | today | signal | narrower signal |
|---|---|---|---|
| closes, stores and unmaps, after a `read` or an `mprotect` | **silent loss** | `SIGBUS` | `SIGBUS` |
| unmaps, and then ignores its `close` | **silent loss** | `SIGBUS` | **silent loss** |
| uses Python's `mmap`, beside another's lock | **silent loss** | **silent loss** | **silent loss** |
| exits with its mapping | **silent loss** | **silent loss** | **silent loss** |
| unmaps, checks `close`, and writes again | right | **killed** | right |
| only looks and unmaps, while its parent stores and checks | right | **killed** | right |
| closes, stores, unmaps, reads the file back, and writes again | right | **killed** | **killed** |

Python's `mmap` closes its own descriptor first. That writes the pages back, so its `munmap` sends nothing, and NumPy's `memmap` is built on it.

Neither form was kept. Each kills a program that ends rightly today, and the narrower one cannot be narrowed further: up to the signal, the first row and the last make the same calls. Neither closes any of the three bugs, since each has a form that exits with its mapping.

Refused pages could also be kept in a copy beside the file. That tells the program nothing, and was not built.
