# A lookup under `run --mount` never returned

**Showed.** After `pactfs rm -r` had removed the folder of an open file's removed link, `stat` of its other name spun, and memory grew.

**Cause.** The file's hidden name took precedence and led nowhere, so the lookup found it stale and tried again without limit.

**Fix.** There are no hidden names: see [run-mount-removes-wrong-link](run-mount-removes-wrong-link.md). A lookup has no loop, since its second try
works at a snapshot, and that of `create` is bounded.

**Test.** `mount::shared_transaction::an_open_file_is_found_though_the_folder_of_its_other_link_has_gone` failed on the program before the fix, and
passes now. The reproduction exits 0.

**Cost.** As for [run-mount-removes-wrong-link](run-mount-removes-wrong-link.md).

**Attempt to break it.** An independent review reran the reproduction and read the code. Its [random calls](../reviews/mount-fixes.md) under `run --mount`,
through a failover, matched the model, and so did what committed match what the command saw. No `pactfs` command was among those calls.

**Found by.** The independent reviews of `e9bd3a6`.
