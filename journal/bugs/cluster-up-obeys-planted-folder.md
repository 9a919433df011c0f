# `cluster up` ran a cluster that another account had planted

**Showed.** Another account made `/tmp/demo` first. Root's `cluster up` started it, and that account, which held the administrator's key,
ran a job as root.

**Cause.** Nothing looked at who owned the folder.

**Fix.** Every command on a local cluster refuses a folder or a `cluster.toml` that is not the caller's, or that anybody may write to. It
also refuses a path with a stranger's folder or link in a place such as `/tmp`. `init` checks its folder in the same way.

**Test.** `a_cluster_folder_that_another_account_could_have_planted_is_refused`, which was seen to fail without the fix. The reproduction
now exits 0.

**Cost.** Root can no longer list or stop another account's local cluster with `pactfs cluster`. A folder that its group may write to is
still trusted.

**Attempt to break it.** An independent review reran the reproduction and read the fix, and found nothing. It tried no variant.

**Found by.** The independent reviews of `e9bd3a6`.
