# A glob in `outputs` passed over a folder whose name was not UTF-8

**Showed.** The job was published without that sample's files.

**Cause.** Names were converted lossily while matching, and the converted name was then not found, which counted as no match.

**Fix.** Matching keeps names as bytes, and fails the attempt if a path that it has matched is not UTF-8.

**Test.** `a_glob_in_outputs_does_not_pass_over_a_folder_whose_name_is_not_utf8`. It failed without the fix, and the reproduction now exits 0.

**Cost.** None.

**Attempt to break it.** An independent review only reran the reproduction, which exited 0.

**Found by.** The independent reviews of `e9bd3a6`.
