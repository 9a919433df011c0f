# Copies split hard-linked FIFOs and symbolic links

**Showed.** Two names of one FIFO or symbolic link became two separate files in `import` and `export`.

**Cause.** `decide` in `crates/access/transfer/src/mirror.rs` looked for the other names of regular files alone.

**Fix.** It does so for all but folders. The check against a planted link compares the first name's kind with the original's.

**Cost.** None.

**Test.** `hard_links_to_fifos_and_symbolic_links_are_kept_and_parted_as_in_the_original`.

**Found by.** An independent test of the operator's tools.
