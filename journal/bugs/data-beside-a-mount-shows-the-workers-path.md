# Beside a mount, links in `data` name the worker's folder (open)

**Showed.** In a job with both `data` and `mount`, `readlink` and `tar` get a path in the attempt's private folder. So do they on a worker that can make no mount namespace.

**Cause.** The kernel follows the same text that it gives to programs. [The site path serves otherwise](tar-of-data-stores-the-workers-path.md), but here it shows the transaction, so a link would lead out of the snapshot.

**Why no text will do.** A filesystem gets one request for `readlink` and for a walk, so there is one text. It must lead into the snapshot, from wherever the task copies the link, and mean the same on other machines.

| text | fails |
|---|---|
| below the site path | It leads to the transaction, which shows the job's own writes and others' later ones. With no namespace it leads nowhere, or to a login mount. |
| any other absolute path | It means nothing on other machines. |
| relative | A link that `cp -a` has copied to the working folder, which works today, would dangle. |

Today's text gives a task the right bytes, and a job that would publish such a link fails. Only a text that a program stores is of no use elsewhere.

**That argument covers only what the kernel sends.** An independent test told the two calls apart by reading the blocked thread's system call and memory from `/proc`.
That takes the right to trace it and no cached answer, and has not been built.

**Test.** `bugs/open/data-beside-a-mount-shows-the-workers-path`.

**Found by.** An independent test of jobs.
