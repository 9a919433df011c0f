# SQLite on many mounts

With 192 scripts on 48 slots, each adding a row to one database, 26 gave up after 30 s with "database is locked". The coordinator's [queue](writing-through-a-mount.md#waiters-for-a-lock) did nothing for them, since SQLite never waits for a lock.
It gives up all that it has, sleeps, and starts again with a shared lock. Each of those steps is a commit, and the one writer must find a moment when nobody has a shared lock.

| option | why not, or what it costs |
|---|---|
| Make the refused try wait | It holds a shared lock then, for which the writer waits: a deadlock. |
| Keep locks out of the log | They would not hold through a failover. |
| **Delay the next try's first lock, until the one that was refused is free for this connection** | Chosen. It holds nothing while it waits, and a delay is always allowed. |

| single runs, on a busy machine | failed | rows a second | CPU of the namenodes |
|---|---|---|---|
| before | 26 | 1.9 | 112 s |
| after | 0 | 4.5 | 28 s |

It applies only to SQLite's own bytes, and only within 2 s of a refusal. SQLite does not count the wait toward its busy timeout. So the wait ends once the database has not changed for 3 s, and an idle holder still makes the others fail about on time.

A local disk does 57 to 117 rows a second. What is left is probably each row's own commits, for its locks, its journal and its pages.

The simulator now has two scripts for the queue: its order when a waiter dies, and turns through failovers and pauses. `verify/mount-model` has no waiters, since it makes one call at a time.
