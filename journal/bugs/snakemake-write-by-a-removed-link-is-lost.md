# A Snakemake rule's write by a hard link that it then removed was lost

**Showed.** `a` and `b` were one file. A rule appended to `a` and removed it, and `b` never got the append. Within the rule, `b` also read as before.

**Cause.** The overlay copies each name up apart, and removing the name removes the copy. It then holds just what a plain removal leaves.

**Fix.** The worker records each copy-up. The job fails if a copy has gone, or if it has opened another name of a file that it appended to. See [the rule, and what it refuses](../snakemake.md#hard-links).

**Test.** `test_a_rule_whose_effect_on_other_hard_links_cannot_be_told_changes_nothing`.

**Found by.** An independent test of the clients.
