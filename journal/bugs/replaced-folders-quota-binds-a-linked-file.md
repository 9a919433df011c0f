# A replaced folder's quota still binds a file that has another name (open)

**Showed.** A job replaced an output that had a quota and held a hard link to a log elsewhere. Appends to the log were then refused for "the folder that was /results/out", though `quota list` showed no such quota, and `quota set` could not lift it. The same followed when a task of a failed job had removed the folder.

**Cause.** [The earlier fix](removed-folders-quota-binds-a-linked-file.md) passes over the quotas below a folder that has no links. What jobs replace or remove is kept in `/.pactfs/removed`, and so has one.

**Fix.** None has been built. The folder that keeps such trees should count as removed, as it does for counts of links.

**Test.** [`replaced-folders-quota-binds-a-linked-file`](../../bugs/open/replaced-folders-quota-binds-a-linked-file), which is expected to fail.

**Found by.** An independent test of the operator's tools.
