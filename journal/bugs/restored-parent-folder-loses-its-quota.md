# A folder above a restored tree came back without its quota

**Showed.** A project was restored tree by tree, and its users could then fill the cluster.

**Cause.** Only quotas at or below PATH were set.

**Fix.** A folder that is made above gets a note, and the commit that publishes the first tree in it sets its quota. Folders are now made by a transaction that looks for them, so restores side by side do not fail.

**Cost.** The quota can refuse a later tree of a project that was over it.

**Test.** `a_folder_above_a_restored_tree_gets_its_quota_even_if_the_tree_exceeds_it`, which fails on release 0.4.0.

**Found by.** An independent test of the operator's tools.
