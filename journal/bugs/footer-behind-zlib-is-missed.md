# A whole Parquet or ORC file was refused if a layer wrote a short header of its own

**Showed.** `write_table` wrote through a wrapper around `zlib.compressobj`. `close` said that the footer was missing.

**Cause.** Its two bytes of header [passed for the format's mark](footer-through-a-layer-is-missed.md), and the footer came only with its last flush.

**Fix.** The first write must be the very mark of Parquet or ORC.

**Test.** `test_a_footer_counts_though_a_layer_writes_a_short_header_of_its_own`, in `integrations/python/tests/test_sound_programs.py`, failed without the fix.

**Cost.** An unclosed writer is not seen behind any layer that changes its bytes.

**Attempt to break it.** An independent tester wrote Parquet and ORC through wrappers around zlib, gzip, bz2 and lzma compressors, and all eight were saved whole, as they also were by the package of 06686bb. A Parquet writer that was left unclosed on the file itself was still refused.

**Found by.** An independent review of the fixes to the Python package.
