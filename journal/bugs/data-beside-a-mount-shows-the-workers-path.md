# Beside a mount, links in `data` name the worker's folder (open)

**Showed.** In a job with both `data` and `mount`, `readlink` and `tar` get a path in the attempt's private folder. So do they on a worker that can make no mount namespace.

**Cause.** The kernel follows the same text that it gives to programs. [The site path serves otherwise](tar-of-data-stores-the-workers-path.md), but here it shows the transaction, so a link would lead out of the snapshot.

**Why it is open.** A relative text would stay in the snapshot. But it would break each link that a task copies to its working folder with `cp -a`, which works today, and would be as wrong in an archive.

**Test.** `bugs/open/data-beside-a-mount-shows-the-workers-path`.

**Found by.** An independent test of jobs.
