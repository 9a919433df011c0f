# A script saved its results in a home that was removed

**Showed.** Under a task account, `mv calls.vcf ~/results/` succeeded. The script was `COMPLETED`, and the file was nowhere.

**Cause.** `HOME` is replaced by the run's own folder if the account cannot enter it. Nothing looked at what was left there.

**Fix.** Files there that are neither empty nor under a hidden name fail the script, and are first copied to its folder. An atomic script commits nothing. `TMPDIR` has moved to a hidden folder. A script's folder or log in `/dev/shm` is now spared by the clean-up, as one in `/tmp` was. [The decision](../completed-needs-proof.md) has the options.

**Cost.** A script whose programs leave files that are not hidden in such a home now fails. What it put under a hidden name was still dropped, until [one rule replaced both](hidden-files-in-a-scripts-home-are-dropped.md).

**Test.** `results_in_a_temporary_home_are_saved_and_fail_their_script`, `the_log_of_a_script_that_works_in_shared_memory_is_not_taken_for_a_leftover`.

**Found by.** An independent test of batch scripts.
