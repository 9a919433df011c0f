# A file that a Snakemake rule renamed and changed took another's group

**Showed.** After `mv cur prev; mv new cur; echo more >> cur`, it had the group and copies of the old `cur`.

**Cause.** The file that had left a name was the model for whatever came there.

**Fix.** A renamed file is its own model.

**Cost.** None.

**Test.** `test_a_file_that_is_renamed_to_a_vacated_name_and_changed_keeps_its_group`.

**Found by.** An independent test of the clients.
