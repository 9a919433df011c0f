# A glob with a final slash also matched files

**Showed.** `input = ["/runs/*/"]` took a merged file beside the samples' folders, so its reads were counted twice. `outputs = ["*/"]` took files too.

**Cause.** The slash was dropped as the spec was read.

**Fix.** Such a glob matches only folders, and links to them. In `outputs`, where links are never followed, it matches any link.

**Test.** `a_glob_with_a_final_slash_matches_only_folders` and `an_entry_with_a_final_slash_matches_no_file` failed without the fix. The reproduction now exits 0.

**Cost.** If an earlier version has published a job with such an input, the same spec now counts as a different one, and needs `--again`. After a plain path in `input` the slash is still ignored.

**Attempt to break it.** An independent tester ran 12 inputs and 8 `outputs` entries on a real cluster, among them `*//`, `*/.`, `**/`, `*/*/` and names with brackets, and ran each input's job again to check that it was up to date. It found nothing wrong.

**Found by.** An independent tester of jobs.
