# Copies split hard-linked FIFOs and symbolic links

**Showed.** Two names of one FIFO or symbolic link become two separate files in `import` and `export`.

**Cause.** `decide` in `crates/access/transfer/src/mirror.rs` looks for the other names of regular files alone.

**Fix.** None has been tried, and the bug is open. The check in `inbound.rs` against a planted link relies on the first name being a regular file, and must change too.

**Test.** `bugs/open/copies-split-hard-linked-fifos-and-links`, which is expected to fail.

**Found by.** An independent test of the operator's tools.
