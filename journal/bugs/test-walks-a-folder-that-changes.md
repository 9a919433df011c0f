# A test measured a datanode's folder while a file in it was renamed

**Showed.** In CI, `a_growing_output_is_uploaded_early_and_what_changes_afterwards_is_uploaded_again` failed because `du` could not find `format.new`. With a file being renamed in that folder all the time, it failed in one run of three.

**Cause.** A new datanode writes its format's mark by a draft, once the namenodes have told it the format. `du` listed the draft, missed it, and exited 1. The product was right.

**Fix.** A walk of a running node's folders goes through `Cluster::walk`, and one that loses a file counts as "not yet". Any other error still fails the test, and a folder that stays missing runs out its patience.
Three more waits had the same race. Three tests searched the whole cluster for a worker's settings, and now name the file.

**Test.** The same one, which passed three times beside those renames.

**Cost.** None.

**Found by.** CI.
