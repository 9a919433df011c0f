# A worker that needed over 10 s to save its runs sent them again every 10 s

**Showed.** Each repeat of the order uploaded the same runs beside the earlier ones, so the useful rate kept falling and the job did not end.

**Cause.** The scheduler repeats an order that has not been answered, and each started a saver of its own.

**Fix.** Each shelved run has a lock, and remembers the generation in which it was saved. A repeat waits for the runs that are being saved, and skips
those that have been.

**Test.** `a_run_is_saved_once_however_often_its_holder_is_told_to` holds the first saver through two repeats. It failed without the fix, and the
reproduction now exits 0.

**Cost.** None.

**Attempt to break it.** An independent review only reran the reproduction, which exited 0.

**Found by.** The independent reviews of `e9bd3a6`.
