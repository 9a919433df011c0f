# One user's slow tasks keep another's from an idle worker (open)

**Showed.** Alice's tasks slept three times as long on one worker. Two of Bob's twelve then waited beside its five free slots. By reading, after tasks of hours that lasts for hours.

**Cause.** Any user's attempts can accuse a worker of lagging, and `patience` is the longest of all workers'.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/one-user-idles-anothers-workers), which is expected to fail.

**Found by.** [An independent review](../reviews/slow-workers-0.8.0.md).
