# A Snakemake rule's `touch` undid its `chmod` by another hard link

**Showed.** After `chmod 600 a; touch a2` the file could keep its old mode.

**Cause.** Each name's copy was stored with its own mode.

**Fix.** The job fails if the copies' modes differ. See [the rule, and what it refuses](../snakemake.md#hard-links).

**Test.** `test_a_rule_whose_effect_on_other_hard_links_cannot_be_told_changes_nothing`.

**Found by.** A new test of its family.
