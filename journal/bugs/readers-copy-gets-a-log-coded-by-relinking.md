# A reader's copy got a log coded

**Showed.** A reader copied a log with six copies into a coded folder. The log itself ended up in fragments.

**Cause.** The copy was compacted and coded first, and the log was then relinked to that block. Only the block's number of copies was checked.

**Fix.** A file with no policy is never relinked to a block that has fragments.

**Cost.** Such bytes are stored twice, once in each form.

**Test.** `a_file_with_no_policy_is_not_relinked_to_its_clones_coded_block`, which failed before.

**Found by.** An independent test of blocks and datanodes.
