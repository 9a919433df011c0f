# Snapshots on a mount

**Problem.** Getting a file back took `--at`, which `grep`, `diff` and a file manager do not have.

| option | why, or why not |
|---|---|
| Give the live tree's nodes a snapshot field | Every rule about versions, leases and the door would gain a case. |
| The workers' `data` filesystem, mounted below | It is one user's view, which keeps names for ever and dooms a task on a failed read. A mount within a mount needs root. |
| **A small tree of its own, in the same session** | Chosen. Its nodes and handles have a range of numbers, by which requests are routed. |

A change is refused in one place: the live tree answers `EROFS` to any number of that range, so a request that nobody routed cannot write.

**A name can pass to another snapshot**, and the kernel keeps pages. So a node stands for an inode and the transaction that last wrote it, as in the live tree. `open` begins a
reading transaction at the snapshot, and checks that version there. That costs a request for each `open`, and in return the file outlasts the deletion that a schedule makes every hour.

**Inode numbers** are a hash of the snapshot's name and the inode. With the live file's number, `cp` would refuse to copy "the same file", and `diff` would call two versions equal unread.

**Copying back.** `CloneAt` makes a new inode, which would be a change behind the kernel. `CloneRangeAt` lays a range into the open target instead. If the snapshot has gone it fails, and the kernel copies the bytes.

**Absolute links** lead to the present. Rewriting them to stay within the snapshot would make `cp -a` store links that die with it.

A stored `/.snapshots` wins, so that an upgrade hides nobody's files. The price is that where users may write in the top folder, one of them can cover the snapshots with a folder of their own.

Not measured: the speed of a walk. Each file's lookup is a request, and nothing but a folder's name is cached.
