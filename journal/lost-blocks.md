# Counting lost blocks, and naming their files

**The problem.** With every copy of a block gone, `status` said "1 under-replicated", as it does after any one dead disk. `fsck` gave block ids, and no command leads from those to files.

**Counting.** A block is lost if it has no intact copy on a live datanode, which is what `fsck` calls missing. A counter in the rows could not say that: a dead datanode's last copies stay listed,
and so do corrupt ones. The census already went round the copies of dead datanodes, so that round now goes on through blocks that list under two copies and those with corrupt ones. In a sound
cluster both are empty. The figures are exact while they fit in a page, and otherwise lag by a round. A block can be counted twice in the round during which its dead copies leave the rows.

**Naming.** An index from blocks to files would cost every commit a row for each extent. `fsck` reads every extent anyway, so it notes the inodes there. Files that were never moved have no
row that leads to their names, so two scans of the entries follow, and only if something is damaged. Looking up each folder's name in its parent instead is quadratic when many share one.

**Left out.** Files that only snapshots have are not named, since that takes all three scans again for each snapshot.
