# A Snakemake rule's renamed copy overwrote a hard-linked backup

**Showed.** A Snakemake rule's renamed copy overwrote a hard-linked backup.

**Cause.** At a new name, a copy was taken for a rename in spite of its mark `ALONE`.

**Fix.** The mark is heeded there too.

**Test.** `test_a_files_other_hard_link_has_what_it_would_on_a_disk`.

**Found by.** An independent test of the clients.
