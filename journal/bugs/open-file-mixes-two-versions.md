# An open file mixes two versions (open)

**Showed.** A program read half of a file, another client replaced its bytes in one commit, and the program read the new half with no error. Its descriptor was writable, or shared its pages with one that was.

**Cause.** A live node moves on to the newest version, whatever has been read.

**Fix.** A read-only descriptor that takes no locks gets `ESTALE` once its node has moved to another client's rewrite. But the kernel asks nothing for a page that the writer has since read, so a short read of that page still gets the new bytes. To prevent that, the two would need different pages before any other client has come, which [is what failed](../one-node-for-a-mount.md).
A writable descriptor has the newest version, as on a disk beside `cp`. An error once bytes that it has read have changed would fail every program that polls a shared counter, so we did not build it.

**Cost.** Such a reader must open the file again. It used to move on.

**Test.** `mount::like_a_disk::a_reader_does_not_read_on_in_another_clients_rewrite_to_which_a_writer_has_moved`, which failed before. What is left has `bugs/open/open-file-mixes-two-versions`.

**Found by.** An independent test of the mount.
