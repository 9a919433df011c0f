# Stores that nobody can be told of are merged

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
| Merge by comparing extents, and keep `SIGBUS` as it is | Chosen. It only saves stores that were lost before, and where it cannot they are refused as before. It deletes no guess. |

## The rule

Pages that come back are laid over the newest version only where nobody has written since: where both versions have the same extents, or the file has only been appended to. The commit names that version (`merging.rs`).

- If a byte has been stored to anywhere else, nothing is merged. A hole counts as written, since it may have been cut off and made again. So does the whole of a page that another mount has stored to, and whatever has been compacted.
- Nothing is merged for a program that takes locks on the file, nor if an `fsync` or an unlock waits for it, nor once the pages may hold the bytes of a refused `write`. Somebody hears of those refusals.
- A store of a byte's old value cannot be seen. So if both have written one page, the rest of it is merged, and it is also reported as lost, to `close`, `msync` and the next rename.
- A merge that others overtake nine times is refused.

What is left is [a store that cannot be merged](bugs/store-to-a-changed-byte-is-lost.md), whose record has the proof.

## What it costs

A merge locates the stored pages in both versions, and keeps them in `$TMPDIR` while the file stays open. A mapping that holds the lease pays nothing. This was not timed.
