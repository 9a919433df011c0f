# A link among one task's outputs is published though it dangles behind another (open)

**Showed.** A task's outputs were `a -> /usr/share` and `b`, which led to `/out/j/a/nope`, `../j/a/nope` or `a/doc/../nope`. Each was published, as in 0.6.0.

**Cause.** [The worker](dangling-link-through-a-machine-link-is-published.md) follows no link that leaves the output and comes back. It also keeps `..` in a target, which the scheduler drops.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/dangling-link-among-one-tasks-outputs-is-published).

**Found by.** An independent test of the fixes to jobs and batch scripts.
