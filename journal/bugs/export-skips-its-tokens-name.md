# `export` left out a file that had its token's name

**Showed.** A file named `.pactfs-draft-0000000000000000` in the top was not copied, and the command exited 0.

**Cause.** Every change to that name was dropped, so that the token would stay.

**Fix.** It copies the rest, and then fails and names the file.

**Cost.** That file still cannot be exported under its name.

**Test.** `an_export_names_the_file_that_has_its_tokens_name`, which failed before.

**Found by.** A review of the last fixes for 0.7.0.
