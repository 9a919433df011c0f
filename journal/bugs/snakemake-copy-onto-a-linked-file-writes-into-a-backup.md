# A Snakemake rule's copy onto a hard link overwrote a backup

**Showed.** With `a` and `c` both hard-linked, `cp -a a c; rm a; mv c n; echo new > n` overwrote the other name of `a`. `cp -a` of a new file onto a hard link overwrote its other names too.

**Cause.** The first was taken for a rename, and the second for a write in place.

**Fix.** The job fails. No job overwrites bytes that another name shows. See [the rule, and what it refuses](../snakemake.md#hard-links).

**Test.** `test_a_rule_whose_effect_on_other_hard_links_cannot_be_told_changes_nothing`.

**Found by.** An independent test of the clients.
