# One user's busy name failed another's appends

**Showed.** Beside 10,000 renames onto one name, another user's appends waited 30 s and failed. They now take 0.9 s at most.

**Cause.** Commits that have lost three times queued for one first-come mutex, to run alone.

**Fix.** Each session has one place in its user's queue, and each user one in the common one. A commit whose transaction has ended leaves the queue.

**Cost.** The crowd shares its rounds with others: 2,555 of its renames succeeded within their timeout, against 2,765, in one run each on a loaded machine.

**Test.** `one_users_crowd_of_losers_does_not_keep_anothers_from_running_alone` in the simulator, which failed before.

**Found by.** An independent test of the core.
