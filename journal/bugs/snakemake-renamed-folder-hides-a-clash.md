# A rule that renamed a folder and then removed it destroyed what others had written there

**Showed.** A rule ran `mv results old; mv new results; rm -r old`, while somebody else wrote in `results`. The rule should have failed. It was run again in silence, and Snakemake exited 0 with the other's file gone. It was never released.

**Cause.** A clash was named by the path that the rule had used, `old/…`. The worker found nothing at that path on either side, and took that for two equal removals.

**Fix.** A clash is named by its path in the snapshot, which is rebuilt from the names in the read set.

**Test.** The new cases of `test_removing_a_folder_fails_if_others_have_written_there_meanwhile`, which failed without the fix, and the namespace's `a_clash_has_the_path_that_the_other_knows_though_we_have_renamed_its_folder`.

**Found by.** An independent review; see [members-and-isolation-0.8.0](../reviews/members-and-isolation-0.8.0.md).
