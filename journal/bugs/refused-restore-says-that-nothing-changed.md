# A refused restore said that nothing was changed

**Showed.** A quota refused it. Its draft stayed, and so did the folders that it had made above the tree.

**Cause.** The error of one transaction was passed on as the command's.

**Fix.** It names its draft, as `import` does. It exits 3 if it has made folders above the tree, or closed the root.

**Cost.** None.

**Test.** `a_restore_that_stops_names_its_draft_and_exits_3_if_it_has_made_folders`.

**Found by.** An independent test of the operator's tools.
