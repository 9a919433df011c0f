# A store of the value that a stale page already holds is lost (open in part)

**Showed.** A page held `AAAA`, and another mount committed `BBBB`. Before its own mount had noticed, a program stored `ACAC`. `msync` succeeded, and the
file held `BCBC`. An independent review found it.

**Cause.** The mount finds stores by [comparing a page with its twin](mapping-undoes-confirmed-write.md), and the kernel does not say which bytes were
stored to. Before that fix the whole page won, which undid others' confirmed writes anywhere in it and at any later time.

**Fix.** Partial. Before it commits stores, the mount reads their pages to see what others have changed there. Suppose that such a byte shows no store.
If the program changed another of the other's bytes, or dirtied the page and changed nothing, `msync`, `fsync` and `close` fail with `ESTALE`, until
one of the first two has said so. What was found is committed all the same: to drop it would lose more, and in silence for a program that only unmaps.

What is left is a program that puts back the old value of all of the other's bytes that it stores to, and changes something else in that page. Bytes that
another has just appended to the last page are no better, since the kernel writes back nothing past the size that it knows. No rule at the write-back can
cure this. With `AAAA` overwritten by `BB`, the kernel sends the very same request whether the program stored `AACC` or only `CC`. The first calls for `AACC`
or an error. The second calls for `BBCC` and no error, which the fault tests' race `paint_beside` demands: we tried failing in both cases, and that
broke the race in five runs of five. A cure would have every writer, on a mount or not,
wait until all mounts that map the file have dropped their pages, and so for 20 s if one is paused. That takes leases in the coordinator, and we have
not built them. A program that calls `fstat` after taking its lock, and before storing, is safe.

**Test.** `mount::outdated_pages::a_store_that_may_have_been_missed_is_reported` failed without the fix, and passes now. The first reproduction then got
`ESTALE` from `msync`. `bugs/open/store-of-an-outdated-byte-is-lost` now shows what is left. `paint_beside` met no error in 50 runs.

**Cost.** Each commit of stores reads their pages once more, and each such page takes 4 KiB more until then. Two mounts that write the same bytes at
about the same time can get `ESTALE` though nothing was lost.

**Attempt to break it.** None yet.
