# Stores that nobody can be told of are merged

## The problem

Three bugs lost stores in silence, and the fix of one killed programs that only looked. All had a mapping of an outdated version. Each earlier fix guessed from `/proc` whether a program was about to store, and each wrong guess was a new bug.

The kernel gives no better means. `mmap`, `mprotect` and a store to a cached page send no request, and the result of a write-back at `munmap` or exit is ignored. So such a store can only be prevented, saved or lost.

## Options

They were weighed by reading, and only the last was built.

| rule | outcome |
|---|---|
| A descriptor that could be mapped never gives the lease up | It ends every loss. But any idle `r+` or `a+` descriptor would shut out all other writers, and programs that open first and lock later would deadlock. |
| Never drop or reload the pages of a node that is open for writing | A lock must show its last holder's bytes through the same descriptor, which cannot move to another node. It also saves no store. |
| Send `SIGBUS` when a write-back is refused | It is too late at exit, and the request does not say who has stored. |
| Merge, let the later store win, and delete every guess | The simplest. But a counter that is raised in an outdated page would undo a confirmed write, where it now gets `SIGBUS`. |
| Merge, refuse a conflict, and delete every guess | That counter's store would be lost in silence, where it now gets `SIGBUS`. |
| Merge, refuse a conflict, and keep `SIGBUS` for pages that another has changed | Chosen. No guess was added, and the old ones now decide only about pages that both clients use. |

## The rule

A page that comes back is compared with its twin in the node's version, as in TreadMarks. The bytes that differ are laid over the newest version, in a commit that names that version (`merging.rs`).

- If the other has changed one of those bytes too, nothing is merged.
- A store that an `msync` or an unlock waits for, or that was made under a lock, is refused as before. Its program hears of that, and may rely on what it has read.
- A store of a byte's old value cannot be seen. So if both have changed one page, the stores are merged and are also reported as lost, to `close`, `msync` and the next rename.
  For the same reason, two unordered stores to one number can leave bytes of each, if each has changed only bytes that the other has not.

What is left is [a store to a byte that another has changed](bugs/store-to-a-changed-byte-is-lost.md), whose record has the proof.

## What it costs

A merge reads the stored pages in both versions, and keeps them in `$TMPDIR` while the file stays open. A mapping that holds the lease of the newest version pays nothing. This was not timed.
