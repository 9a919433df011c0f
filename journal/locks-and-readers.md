# Locks, and readers that take none

## The problem

A lock reloads its node, and all the descriptors of one version share that node's pages. So a reader that took no lock [read half of each of two versions](bugs/lock-changes-anothers-version.md), with no error.

Reading SQLite's locking showed a second fault. While one connection has a shared lock, the others of its process ask the kernel for none. One that had opened another version was never reloaded, and read old rows.

## The options

| option | outcome |
|---|---|
| Fail the reader | A cached read sends no request, and the locker's reads fill the cache. |
| A node for each `open` | Programs of one mount would no longer share pages, which mappings and SQLite's WAL need. |
| Direct I/O for readers | Mappings are still shared, and small reads ran at 0.4 of GlusterFS's speed that way. |
| **Refuse the lock** | **Kept.** The reader holds its version until it closes or asks for a lock. An append or an empty file changes none of its bytes, and holds nothing back. |

An `fcntl` lock now reloads all that its process reads of the file. A request names only its thread, so `open` looks the process up in `/proc`, unless the thread is the first.
A lock that is held back is given up while it waits, so that other mounts go on. What its owner held before stays.

**The plain rule deadlocked sound programs.** In `random_stores_and_writes_on_three_mounts_agree_with_a_model` each process opens two files, and locks each when it needs it. Two of them held each other back, and 7 of 10 runs ended in `ESTALE`.
The test is unchanged. The mount now finds a circle of such waits, and lets one holder be overtaken. That one must be open for writing, since only then can it be told: its writes, `fsync` and `close` fail until it takes a lock.
We cannot know whether it has read anything. A circle of read-only descriptors still ends in `ESTALE`.

With three processes on each of two mounts, `flock(1)` and `filelock` each counted to 120, `h5py` kept 120 of 120 datasets, and SQLite, with three threads in each process, 270 of 270 rows.

This does not remove the lock's half of [read-into-a-mapping-is-lost](bugs/read-into-a-mapping-is-lost.md). A locker's own mapping is still reloaded, if another client has rewritten the file.

`verify/mount-model` assumed that a lock is always given, and may move anybody who shares its version. It now allows a refusal beside an outdated reader that has never locked, and no longer allows that reader's bytes to change.
After an `fcntl` lock it demands the newest version of every reader on that mount.
It then found a bug that its own locks had hidden. A hole punched past the end made a commit that changed no version, so the node took itself for one that did not exist. Such a hole is now no edit.

## `tail -F` after a truncation

`tail` notices a smaller size in its descriptor, or another inode number under the name. It also starts afresh after one failure to open the name.

| option | outcome |
|---|---|
| Truncate the reader's node through the door | Every other reader of that version would get a short file, with no error. |
| Show a new inode number after a rewrite | SQLite would take its file for moved, or two connections would take it for two files and release each other's locks. |
| **Fail one open** | **Kept.** It must be read-only and non-blocking, as `tail`'s is, and by a process that still reads a version from before the rewrite. Leases give such an open `EAGAIN` on a disk too. |
