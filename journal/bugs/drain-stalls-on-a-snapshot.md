# A drain stalls on a file that only a snapshot holds, and does not name it (open)

**Showed.** A file with four copies was removed after a snapshot. The drain of one of four datanodes had not ended after 25 s. It named a block, but no file or snapshot. With no snapshot it took seconds.

**Cause.** The block still wants four copies, and `set-copies` needs a live path.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/drain-stalls-on-a-snapshot).

**Found by.** [A review](../reviews/testers.md).
