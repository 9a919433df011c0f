# A link among one task's outputs was published though it dangled behind another

**Showed.** A task's outputs were `a -> /usr/share` and `b`, which led to `/out/j/a/nope`, `../j/a/nope` or `a/doc/../nope`. Each was published, as in 0.6.0.

**Cause.** [The worker](dangling-link-through-a-machine-link-is-published.md) followed no link that leaves the output and comes back. It also kept `..` in a target, which the scheduler drops.

**Fix.** The worker follows them from where they will be published. It looks for a target with its `..`, and lists it without. Vouching for no link at all in that case made the error name a sound one.

**Test.** `no_link_is_published_that_dangles_behind_another_or_after_many`.

**Cost.** A task with an absolute link among its `outputs` asks for the site path.

**Tried since.** An independent test found that this fix caused [one bug](dangling-link-into-an-output-below-a-machine-folder.md), which is mended. It saw each of these once, and they ended when [the rule changed](dangling-link-through-a-machine-link-is-published.md).
A dangling link was still published if it came back into the output by a link outside it or by an absolute path with `..`, or if the output lay below a linked folder.
And a task's link to `/usr/nope/../bin/env` elsewhere had its sound link to `/usr/bin/env` refused.

**Found by.** An independent test of the fixes to jobs and batch scripts.
