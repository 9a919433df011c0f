# A store through a mapping undid confirmed bytes elsewhere in its page

**Showed.** After an append, another mount's write or a truncation, a store wrote back its whole stale page over bytes for which `msync`, `fsync` or
`close` had returned 0.

**Cause.** Nodes of one file had pages of their own, nothing dropped them after another mount's commit, and the mount wrote whatever page the kernel
handed it.

**Fix.** A file has [one node](../mount.md#one-node-for-each-file-again) again, so the kernel keeps one size, one set of pages and the locks for all
programs on a mount. The mount keeps a twin of each page that it serves to a file which can be mapped for writing, and takes only the bytes that
differ. It commits them over the file's present bytes in one transaction, and never past the end.

**Test.** `mount::coherence::a_store_through_a_mapping_undoes_no_other_write_to_its_page` and
`mount::coherence::a_mapping_does_not_bring_back_what_was_truncated` failed on the program before the fix, and pass now. The reproduction exits 0.

**Cost.** Up to 256 MiB of twins for each such file, beyond which its pages are dropped. Each commit of stores first reads the bytes that it replaces.
We did not measure the speed.

**Attempt to break it.** An independent review's [random calls](../reviews/mount-fixes.md) on two mounts undid no write. But it found that [a store of an
outdated byte is lost](store-of-an-outdated-byte-is-lost.md), which leases have since cured.

**Found by.** The independent reviews of `e9bd3a6`.
