# Two users together can fill the disks past their quotas (open)

**Showed.** By reading: [the bound on a user's pins](snapshots-fill-the-disks-past-a-quota.md) counts only their own files. If one user takes a snapshot each time that another has overwritten a file, neither is stopped.

**Cause.** The one who writes has no pins, and the one who pins writes nothing.

**Fix.** None has been built. Stopping the writer was tried, and let one user's snapshots stop another's writes for a week. Charging the bytes to the pin's owner stops nothing unless that user is refused new pins.
Every transaction is a pin. So a user with one long transaction would be shut out of the cluster whenever somebody else removed much data. Refusing only their snapshots leaves the same loop with transactions.

**Test.** [A script](../../bugs/open/two-users-fill-the-disks), in which two users with 16 MiB each fill disks of 200 MiB.

**Found by.** Independent reviews.
