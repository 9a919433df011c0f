# A second `import` or `export` waited out an outage for every file

**Showed.** With 400 large files and `--timeout 2s`, it took 105 s to fail.

**Cause.** A file that could not be read counted as different, and the comparison went on.

**Fix.** An outage ends an export. An import goes on only if the cluster can store a block, so that it still replaces a file whose datanodes are gone. After a failure no more comparisons begin.

**Cost.** One byte is stored, and never committed, for each such file.

**Test.** `a_second_pass_does_not_wait_out_an_outage_for_each_file`.

**Found by.** An independent test of the operator's tools.
