# A file that was removed while open was committed under a hidden name

**Showed.** Under `run --mount`, `pactfs mv` or `pactfs cp -r` of its folder committed `.pactfs-removed-N` with all its bytes.

**Cause.** The hidden name lived in the user's folder, and commands moved or copied it without the mount's knowing.

**Fix.** A new operation, `Hold`, lets a transaction reach a file at a path of its own whatever becomes of its names. A mounted transaction holds each
file that it opens, and no longer renames anything.

**Test.** `mount::shared_transaction::a_file_that_was_removed_while_open_is_in_no_folder` failed on the program before the fix, and passes now. The
reproduction exits 0.

**Cost.** As for [run-mount-removes-wrong-link](run-mount-removes-wrong-link.md).

**Attempt to break it.** An independent review reran the reproduction and read the code. Its [random calls](../reviews/mount-fixes.md) under `run --mount`,
through a failover, matched the model, and so did what committed match what the command saw. No `pactfs` command was among those calls.

**Found by.** The independent reviews of `e9bd3a6`.
