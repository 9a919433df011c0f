# `run --mount` removed another link of a file that was removed while open

**Showed.** With `keep/f` open and its link `tmp/g` removed, the close removed `keep/f` if the kernel had forgotten `tmp`.

**Cause.** A file removed while open was renamed to a hidden name in its folder, to be removed at the close. With that folder forgotten, the mount
fell back on the file's other name.

**Fix.** A new operation, `Hold`, lets a transaction reach a file at a path of its own whatever becomes of its names. A mounted transaction holds each
file that it opens, and no longer renames anything. A close removes nothing.

**Test.** `mount::shared_transaction::closing_a_file_removes_none_of_its_links` failed on the program before the fix, and passes now. The reproduction
exits 0.

**Cost.** The protocol gains an operation. The coordinator keeps about 200 bytes for each file held, counted against its user's limit.

**Attempt to break it.** An independent review reran the reproduction and read the code. Its [random calls](../reviews/mount-fixes.md) under `run --mount`,
through a failover, matched the model, and so did what committed match what the command saw. No `pactfs` command was among those calls.

**Found by.** The independent reviews of `e9bd3a6`.
