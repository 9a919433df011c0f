# A small open file loses its extended attributes when it is replaced (open)

**Showed.** A program opens a small file in a quiet folder, and another client then replaces it. The program can still read its bytes, but fgetxattr and flistxattr fail with ESTALE. A larger file, or one on a mount with --no-leases, keeps them.

**Cause.** A base that is only in memory (crates/access/mount/src/from_memory.rs) has no pin, so Tree::xattrs (changes.rs) asks the present by way of Base::run.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/file-opened-from-memory-loses-its-attributes), which is expected to fail.

**Found by.** An independent test of the mount.
