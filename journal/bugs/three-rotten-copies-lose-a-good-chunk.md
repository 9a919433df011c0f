# With all three copies of a block damaged, repair deleted the only good instance of a chunk

**Showed.** In an independent review each of three copies had two bad chunks, and each chunk was good in one copy. `fsck` had one
copy deleted, and the other two could not make a good one.

**Cause.** [The rule that keeps a corrupt copy](fsck-destroys-the-only-good-chunk.md) did not apply if the block listed two others,
though nobody had read them. Reading the code showed three more ways round it. It lapsed beyond 65,536 corrupt copies. A corrupt copy
that no row listed, as on a datanode that had been written off, went at once. And any mention of a copy in a report, while its reading had been
ordered, was taken for the end of that reading.

**Fix.** Every corrupt copy of a committed block is kept, listed or not, until a datanode names a listed copy that it has just read or written from end to end.
A datanode that is told to fetch a block, and finds its own copy corrupt, makes a new one beside it from the good chunks of all. The old one goes once
the new one is durable and matches the block's checksum. So three datanodes heal with no fourth.

**Test.** `three_copies_that_each_have_the_only_good_instance_of_a_chunk_are_mended`, in `crates/app/cli/tests/program/datanode_disks.rs`, and the three
tests of `crates/meta/block-manager/tests/scenarios/rot.rs` failed without the fix. The reproduction then exited 0. Another test cuts the power at each step of a
replacement. The keeper's test of a block with no good chunk demanded that two copies be kept, and now demands all three. No test has 65,536 corrupt copies.

**Cost.** Reports have a new list, `fetched`. Each corrupt copy now costs a read of another before it is made again, so a disk that rots all over is
made up for more slowly. The coordinator keeps every corrupt copy in memory, about 60 bytes each, with no bound but the number of copies. Mending on a holder takes room for one more
copy there. A crash in the middle can leave the old copy's space in use until the block leaves that datanode.

**Attempt to break it.** An independent review reran the reproduction, which passed. Six times it damaged both copies of three 64 MiB blocks on a cluster of two datanodes, and killed datanodes and the
coordinator at random during the mending. It also damaged every large copy under load, with a failover. Nothing was lost, and no space stayed in use. 3,200 corrupt copies on one datanode were made again in 6 s, against 8 s before.
It found that [a second `fsck` now failed too](second-fsck-finds-the-same-copy.md).

**Found by.** An independent review.
