# A pattern given to fsspec's `rm` or `mv` took files beyond a symbolic link

**Showed.** `rm("run7/**/*.bam")` removed a file of the archive that `run7/inputs` led to. A link inside a dataset doubled its rows.

**Cause.** We inherited fsspec's `walk`, which enters whatever is described as a folder.

**Fix.** Our own `walk` lists a link and does not enter it, and so neither do `find`, `glob` and `du`. A recursive `copy` or `get` still takes what
links lead to, and refuses a circle.

**Test.** In `integrations/python/tests/test_right_files.py`: `test_a_pattern_passes_through_no_link`, `test_a_link_doubles_no_row` and
`test_a_copy_takes_what_links_lead_to`. The tests failed without the fix. The reproduction then exited 0.

**Cost.** A pattern no longer finds files beyond a link that a wildcard matches, and a dataset does not include a partition that is only linked into
it.

**Attempt to break it.** An independent review reran the reproduction and read the fix. It found no way through a link, but `rm("*/")` took files: see
[fsspec-copies-replace-each-other](fsspec-copies-replace-each-other.md).

**Found by.** The independent reviews of `e9bd3a6`.
