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

Leases are possible within the design, as far as reasoning shows, since they change neither the election, the commit nor tickets. A mount would take one, under its session, before it
serves a page of a file that may be mapped for writing. Another's commit to that file would wait until the mount had written back and dropped those pages, and the mount would hold
new faults until the commit was done and the size raised. A mount that is paused or cut off cannot stop stores, but need not. Once its session has expired the commit goes ahead, and
every page that was served under the lost lease is refused when it is written back, with an error from `msync`, as that mount's uncommitted writes are today. Its stores' commits must
name the lease, so that the coordinator does the refusing. A new coordinator must know the leases, so they would be rows, or all writes would wait 20 s after a failover. And one
paused mount, or any user who may write a file, could stall that file's other writers for 20 s. We know of no simpler cure: without the wait, the two cases above stay the same request.

**Test.** `mount::outdated_pages::a_store_that_may_have_been_missed_is_reported` failed without the fix, and passes now. The first reproduction then got
`ESTALE` from `msync`. `bugs/open/store-of-an-outdated-byte-is-lost` now shows what is left. `paint_beside` met no error in 50 runs.

**Cost.** Each commit of stores reads their pages once more, and each such page takes 4 KiB more until then. Two mounts that write the same bytes at
about the same time can get `ESTALE` though nothing was lost.

**Attempt to break it.** An independent review found that it [refuses sound programs](idle-store-is-refused.md). The error comes although the rest has committed, and goes to every
descriptor of that mount that can both read and write the file. With one mount alone it saw none in 652 syncs among writes and truncations.
