# `cp` ignored the number of copies of the folder that it copied into

**Showed.** In a folder set to 4 copies, what `cp` made kept its source's 2.

**Cause.** `clone_inode` took only the source's number.

**Fix.** Each file and folder takes the larger of the two. The namespace's model got the same rule.

**Test.** `what_cp_makes_wants_the_copies_of_its_source_or_of_the_folder_whichever_is_more` fails on the program from before the fix. The
reproduction now exits 0.

**Cost.** The further copies are made in the background.

**Attempt to break it.** An independent review reran the reproduction, and read the fix and the model's new rule. It found nothing.

**Found by.** The independent reviews of `e9bd3a6`.
