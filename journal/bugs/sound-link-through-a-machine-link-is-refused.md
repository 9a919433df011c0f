# A sound link through a link to a machine's folder fails its job (open)

**Showed.** An output had `a -> /usr` and `b -> a/bin`. Neither dangles, and the job was not published.

**Cause.** That is the cost of [the fix for one that does dangle](dangling-link-through-a-machine-link-is-published.md): a link may lead to a machine's file only if it names that in full.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/sound-link-through-a-machine-link-is-refused), which is expected to fail.

**Found by.** Comparing the manual's limits with its promises.
