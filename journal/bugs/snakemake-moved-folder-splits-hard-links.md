# A Snakemake rule's `mv` of a folder split its hard links

**Showed.** Each hard-linked file in the folder became a separate file of the submitter's.

**Cause.** In the overlay `mv` copies a folder and removes it, which leaves just what `cp -a` and `rm -r` leave.

**Fix.** The job fails. Taking it for a rename kept a deliberate copy linked to its original, and joining only the names within the folder [lost a `chmod`](snakemake-moved-folder-loses-a-chmod.md). See [the rule, and what it refuses](../snakemake.md#hard-links).

**Test.** `test_a_rule_whose_effect_on_other_hard_links_cannot_be_told_changes_nothing`.

**Found by.** An independent test of the clients.
