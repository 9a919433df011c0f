# A script that waits for another's file can deadlock at a queue's cap (open)

**Showed.** In a queue of four cores, a script of one waited for a file. A script of four then held the cap, and the narrow one that would make the file never started.

**Cause.** [A wide script holds its cap](../caps.md) until the running ones end. The scheduler knows that one waits for another only if it has submitted or follows that.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/script-that-watches-a-file-deadlocks-at-a-cap), which is expected to fail.

**Found by.** Reasoning about that fix.
