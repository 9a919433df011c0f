# A write at the end of a file overwrote a confirmed append

**Showed.** On one mount, after a living process had touched a file, `lseek` to the end gave an old size and the next write overwrote an append.
`RWF_APPEND` overwrote too.

**Cause.** One file had several kernel nodes, each with its own size, and a node kept its old size whenever growing might have shown padding.

**Fix.** A file has [one node](../mount.md#one-node-for-each-file-again) again, so the kernel keeps one size, one set of pages and the locks for all
programs on a mount. Where growth must wait for a thread that was just told a size, the `stat` waits, and no longer answers with the old size.

**Test.** `mount::coherence::a_write_at_the_end_goes_to_the_true_end` failed on the program before the fix, and passes now. The reproduction exits 0.
Three tests in `growth.rs` demanded the old sizes or `ETXTBSY`, and now demand the true size and bytes.

**Cost.** A `stat` can wait up to a second when another mount extends a file just after a `chmod` here. A race in `sendfile` that has never been seen
is open again, and is [recorded](sendfile-can-copy-padding.md).

**Attempt to break it.** An independent review reran the reproduction and read the code. Its [random calls](../reviews/mount-fixes.md) on two mounts, with
and without faults, found no way back to this bug.

**Found by.** The independent reviews of `e9bd3a6`.
