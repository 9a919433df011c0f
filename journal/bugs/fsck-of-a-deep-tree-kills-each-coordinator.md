# `fsck` of a deep tree killed each coordinator in turn

**Showed.** 4,000 nested folders took over 2 GiB. The command then asked the next coordinator for the same run.

**Cause.** The walk kept the whole path of every folder on its stack.

**Fix.** It keeps one name for each level. The same run now peaks at 78 MiB in all.

**Cost.** `fsck PATH` shortens the path of a damaged file to its first 4,096 bytes and its name. A plain `fsck` gives all of it.

**Test.** `depth::a_walk_holds_one_name_for_each_level`, in the namespace.

**Found by.** An independent test of transactions, on `caa620de`.
