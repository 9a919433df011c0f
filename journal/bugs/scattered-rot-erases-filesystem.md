# Rot that nobody looked for gathered on all three namenodes, which then erased themselves

**Showed.** One bit rotted in each store, one after another. `fsck` and `wait-safe` passed each time. After a restart each namenode met its bad page
and deleted everything.

**Cause.** Nothing read a namenode's disk unless it needed a page. `fsck` made its digests through two caches, and never read the history table or the
log.

**Fix.** `replica/src/scrub.rs` reads every page in use and every record of the log from the disk: after a start, every six hours, and for `fsck`. A
namenode that finds its store damaged keeps running. It leaves the view if the others can do without it, and takes a checkpoint from a sound one,
which replaces its store only when it is whole. A damaged segment of the log is trimmed as soon as the store has flushed it. Until then `status` says
so, `wait-safe` waits and `fsck` fails.

**Test.** `fsck_finds_rot_in_a_store_or_a_log_and_the_namenode_mends_it` in `cli/tests/program/last_copy.rs`, and
`a_scrub_finds_rot_that_the_caches_hide_and_stops_nothing` in `store/tests/store/last_copy.rs`. The first failed without the fix, and so did the
second with a digest in place of the scrub. The reproduction exits 0.

**Cost.** Each pass reads the whole store, and turns over the kernel's cache of it. `fsck` takes that much longer. The answer to `CompareReplicas`
changed, and `fsck --json` has two more fields.

**Attempt to break it.** An independent review checked that the reproduction still finds its bit to flip, and damaged other parts of a running
namenode's files. It found [scrub-misses-or-forgets-damage](scrub-misses-or-forgets-damage.md). No scrub reads the promise, whose loss leaves only an
older promise.

**Found by.** The independent reviews of `e9bd3a6`.
