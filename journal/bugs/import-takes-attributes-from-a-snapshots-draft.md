# An import took attributes from a draft of `cp --at -r`

**Showed.** A `cp --at -r` stopped. An `import` to the same name then gave a tree with some of the snapshot's coding. Extended attributes stayed in the same way.

**Cause.** Both used one draft, and an import does not compare those attributes.

**Fix.** A draft's name tells which command made it. The other opens its folders, removes it name by name, and begins anew. A draft of 0.6.0 counts as an import's, so that a large import goes on across the upgrade.

**Tried, and undone.** Removing the draft in one step. The user's own read-only folders refused that, and a large draft held its quota for a while after it had gone.

**Cost.** The time to remove the draft.

**Test.** `an_import_takes_nothing_from_the_draft_of_a_copy_from_a_snapshot`.

**Found by.** An independent test of the operator's tools.
