# Steps that paid nothing for their work held the coordinator's shared threads

**Showed.** A user sent 32 transactions, each with 100 links and an `ExpectLasting` that named a folder of ten million slashes. Another user's commit waited 18 s, in a debug build on a very busy machine. An independent review found it, and by reading two smaller ones: a refused move of a large new folder into a job's, and bringing a large kept folder back.

**Cause.** A request stays on the threads that serve everybody until it has spent its budget. Comparing links' targets with folders spent nothing, and those folders could have any length. The other two listed a whole folder before they paid, or paid only for the names that they came to.

**Fix.** Such a folder is no longer than a path, and comparing pays by the byte. A folder is listed only as far as the budget reaches, and every name is paid for.

**Test.** `checking_links_pays_for_their_targets_and_takes_no_folder_longer_than_a_path`, `a_refused_move_pays_for_the_new_folder_that_it_has_gone_through` and `bringing_back_a_large_folder_stops_when_its_budget_is_spent`, in `crates/meta/namespace/tests/namespace/stalls.rs`. Each failed without the fix. Against the same attack, the commits of another process then waited 0.5 s at most.

**Cost.** The commit of a task that has made some hundreds of links may now run on a thread of its own.

**Attempt to break it.** An independent review read it, and looked for the same mistake in large copies. Counting the pieces to be borrowed is not paid for, but a request with a copy never runs on the shared threads.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md) and [security-fixes](../reviews/security-fixes.md).
