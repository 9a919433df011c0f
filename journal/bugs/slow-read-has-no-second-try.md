# A slow read failed at its first mishap, and fetched much of its data twice

**Showed.** At 50 KB/s, a read of 3 MiB failed after 41 s, when its datanodes were restarted: "no copy of a block can be reached". At 250 KB/s, a read of 24 MiB took 44 MiB of the link.
In a scripted test, a block that moved during a read's third try was called corrupt. By reading, a writer that had to read back a large block over a slow link never got to its end.

**Cause.** The time in which bytes were crossing counted against the timeout. A try kept only what came before its first gap, and a writer's reading back kept nothing. Every try counted
towards the three after which a missing block is corrupt.

**Fix.** A read keeps all that it has had, by block and range, and asks only for the rest. A block never changes, so that is right even if the file has. A try that gets further does not count against the timeout,
nor does a first one that outlasts its tickets. Only tries that found no good copy count towards the three.

**Test.** The three tests of reads in `crates/access/client/tests/scripted/retrying.rs` failed without the fix. The read of 3 MiB then ended well, and that of 24 MiB took 26 MiB of the link, and 107 s instead of 178 s.
Reading back uses the same code, and has no slow test of its own.

**Cost.** A read that gets some of its blocks, and cannot get the others, may fail some seconds later.

**Attempt to break it.** An independent review changed the file during the read, again and again, and [the read never ended](read-of-changing-file-never-ends.md). By reading, what is kept cannot give wrong bytes.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
