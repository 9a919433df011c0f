# Several `node add` at once gave out one name

**Showed.** All succeeded, with the same name and file.

**Cause.** Only a local cluster's folder was locked.

**Fix.** `init` and every `node` command lock the folder, and read it only then.

**Test.** `nodes_that_are_added_at_once_get_different_names` fails on the program from before the fix. The reproduction now exits 0.

**Cost.** None.

**Attempt to break it.** An independent review reran the reproduction, and started four `init`s of one folder at once. One made it.

**Found by.** The independent reviews of `e9bd3a6`.
