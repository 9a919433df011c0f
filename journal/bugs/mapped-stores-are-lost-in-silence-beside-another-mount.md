# Half of a file that two mounts had mapped was lost in silence

**Showed.** Two programs each filled half a file through a mapping. Both exited 0, and one half stayed zeros.

**Cause.** The lease was given away 200 ms after the `open`. FUSE does not tell of `mmap`, and the stores were refused after the last `close`.

**Fix.** Before it gives a lease away, the mount looks in `/proc` for a shared, writable mapping in the opener and its descendants. If there is none it drops the node's pages, so that a later mapping must ask for one, and can be made to wait or fail. [The options](../mount-rules.md#mappings-and-the-lease).

**Cost.** While such a mapping lasts, other clients cannot write or append to the file, even if it is never stored to. A late mapping of a file that has changed gets `SIGBUS`. [One case is left](store-beside-a-lock-is-lost-in-silence.md).

**Test.** `mount::losses::a_writable_mapping_keeps_the_lease_even_if_a_child_has_made_it` and `a_mapping_that_is_made_after_another_has_written_takes_no_store`.

**Found by.** An independent test of the mount.
