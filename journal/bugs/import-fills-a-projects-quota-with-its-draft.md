# An import filled a project's quota with its draft

**Showed.** It sent files until the quota was full, and its private draft then kept the other members from writing.

**Cause.** Sizes were added up first only if the draft lay outside the tree.

**Fix.** They are for a draft inside too, counting new files beside those that they replace. A run that goes on with such a draft is not checked.

**Cost.** One more listing of both trees.

**Test.** `an_import_whose_draft_is_in_its_top_minds_that_folders_quota_mode_and_time`, which failed before.

**Found by.** An independent test of the operator's tools.
