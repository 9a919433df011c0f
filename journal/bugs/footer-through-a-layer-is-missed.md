# A whole Parquet or ORC file was refused if a layer lay between it and its writer

**Showed.** `write_table` wrote through a small `io.BufferedWriter`, or a wrapper that encodes. `close` said that the footer was missing.

**Cause.** [Any first write](file-published-beneath-open-writer.md) beneath such a writer counted, but the last one was looked for only among short `bytes`.

**Fix.** The first must be short `bytes` too, as the format's own mark is.

**Test.** The two tests `test_a_footer_counts_though_…` failed without the fix.

**Cost.** An unclosed writer behind such a layer is not seen, as it never was behind a larger buffer.

**Attempt to break it.** An independent review wrote Parquet and ORC through 13 kinds of layer. [One that writes a short header of its own](footer-behind-zlib-is-missed.md) was still refused, which is fixed.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
