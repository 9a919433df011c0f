# Two mounts both grant a `flock` on a folder (open)

**Showed.** Two commands under `flock FOLDER` each added 1 to a counter, which rose by 1.

**Cause.** The kernel sends FUSE no request for a lock on a folder, and grants it among the users of one mount.

**Why it is open.** A fix was built, and undone. Before each request the mount looked in `/proc` for such a lock, and waited for the cluster's. The counter was then right, but an independent test found new bugs in plain use:

- A signal ended the wait of a `stat`, so `[ -e f ] || echo 0 > f` overwrote data.
- Programs hung for good in three ways: two users on one mount, two locks taken in one order, and waiters that held the kernel's lock on an output folder.
- With 150 folders open, a `stat` took 0.2 s.

It also missed detached jobs, and a lock's second holder in a row was neither fenced nor committed. A second try bounded the waits and failed every later call. That turned the hangs into errors, but lost 17 of 50 updates in our own test.

One way is left to try. A helper's own `flock` on the folder makes `flock -n` fail and `flock` wait, and `/proc/locks` names the waiter. The mount could hold one from each `open` until it has the cluster's.
Then `LOCK_NB` would also fail when nobody has the lock, so `flock -n FOLDER` would never succeed. The mount would also have to open every folder that a program opens, and poll `/proc/locks` meanwhile. For those reasons it was not built.

**Test.** `bugs/open/flock-on-a-folder-is-granted-twice`.

**Found by.** An independent test of the mount.
