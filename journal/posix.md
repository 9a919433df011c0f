# The rest of POSIX

STAR and Snakemake's `pipe()` need FIFOs, and the original pjdfstest passed 3,730 of its 8,771 checks on the everyday mount. We added what was missing, and
let the Rust pjdfstest (0.2.2) and fsx (0.3.2) judge it. Linux 7.3. Choices without figures are reasoned, not measured.

## What is stored

| | chosen | rejected |
|---|---|---|
| FIFOs and sockets | two more kinds of inode, with no bytes; the kernel does the rest | |
| devices | none. Every mount is `nodev`, so one could never be opened | inert ones would pass 84 more cases, but any user could then leave a device for an administrator's `export` to make real |
| extended attributes | one row for an inode, of at most 4 KiB | a row for each name would let changes of different names commit side by side, but the bound would then need a listing, which conflicts just the same |
| `fallocate` | two blind edits, `Extend` and `PunchHole` | `stat` and then `Truncate` could cut off another mount's append; writing zeros costs in proportion to the hole |
| ctime | in the row of hot fields, as one byte when it equals the time of making or of modifying | a third full time in every such row |

A mount gives the ctime of a write itself. If the commit chose it, it would jump between an `fstat` and the `close`, and git would take every file that it
had just checked out for changed. So a writer can choose a ctime, as it could already choose a modification time.

Answering `getxattr` at all has the kernel ask after `security.capability` before each cached write, unless the filesystem promises to clear set-id bits itself.
So the namespace now clears them, when somebody other than the owner writes and when the owner or group changes. That covers the library's writes too.

## What pjdfstest found

Of 398 cases 21 are skipped: they remount read-only, need a known `LINK_MAX`, or ask a rename to change the ctime, which POSIX leaves open and which would cost
each rename a row.

| mount | pass | need devices | other differences |
|---|---|---|---|
| all users | 284 | 84 | 9: root cannot give files away (8), a folder's count of links (1) |
| everyday, as the administrator | 274 | 84 | 19: another account cannot enter (18), the count of links |
| transaction | 260 | 84 | 33: those, and changes of names that share one time (14) |

Its first run found one bug: `utimensat` to now, without the right to write, gave `EPERM` for `EACCES`. We could have moved a folder's time at each change within a
transaction by setting it outright. But the commit would then carry that older time over another's newer one, and `make` would miss a change.

## What fsx found

It passed at once on a transaction's mount, and **failed within its first hundred operations on an everyday one**, with `ETXTBSY`. That was our own rule: no write
past a padded page that somebody may be sending ([why](mount.md#closing-the-zeros-by-construction)). To map a file and then add to it is ordinary, so the rule was too wide.

We found no way to admit that write and keep the proof. The kernel drops the page before it tells us of the write, so a thread that holds it cannot be reached.
What is left to choose is who can be harmed:

| admit the write if | result |
|---|---|
| the writer itself filled the page | not built: fsx sends from a second thread |
| its descriptor is the node's only one | fsx still failed. It never unmaps what it reads, so closed descriptors live on: there were three |
| one thread opened all the node's descriptors, each for reading and writing | kept for an hour, and then [removed](#the-looser-rule-sent-zeros) |

We believed that zeros could then reach one kind of reader: a program that calls `sendfile` on its own descriptor, for bytes whose `write` has not returned.
We did not try to provoke them. With that rule (`c7ee713`), fsx passed 25,000 operations on each of the three mounts, once, and the 2,000 that CI runs from two other seeds.

## The looser rule sent zeros

An independent review attacked that rule. **The race that we had admitted did not show, but a wrong answer that needs no race did.**

| try | everyday mount, looser rule | ext4 | strict rule |
|---|---|---|---|
| four to six processes that share a descriptor `sendfile` the end of the file, while one more adds 7 bytes at a time | no zeros in 66 million copies and 72,000 writes | none in 19 million | the writes are refused |
| map `old`; another client appends `new`; `pwrite` far past the end, or `fallocate`; `sendfile` six bytes | **`old` and three zeros**, with each call | `oldnew` | the call is refused |

The first row proves little. That kernel never preempts itself (`preempt=none`), and the race needs a thread to stall inside it. The second we had thought guarded against,
by refusing the write if the file had outgrown the node. But that went by the size that the mount had last heard of. The write raised the kernel's size, the kernel
dropped only the page written to, and the padding became the file's content. Asking the cluster first would only shrink that window.

**So the strict rule is back, and so is its test.** `padding_is_never_sent_in_place_of_what_another_has_appended` is the second row, and fails under the looser rule. We looked for a design under which fsx passes too, and built none:

| | why not |
|---|---|
| admit the write if no other thread could be sending | a descriptor can be inherited or passed on, and the kernel does not say who has it |
| write through the page cache, so that the page changes in place as on ext4 | it does not help the second row, and every `open` drops pages that a sender may still hold |
| extend the file first, as `ftruncate` does | the zeros would then be real, and a reader that follows the file would take them for data |

**fsx with its usual mix therefore fails on the everyday mount and on that for all users.** There it now runs three mixes, which between them have every operation but never
write past a mapped end: without mappings, with growth only by `ftruncate`, and at a fixed size. A transaction's mount keeps the whole mix.
Each passed 2,000 operations from one seed, and 10,000 from another.
