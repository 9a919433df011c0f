# Many absolute links within an output fail a sound link to the machine

**Showed.** A job whose output lay below `/usr` in pactfs left 1,000 absolute links to its own files, and one to `/usr/bin/env`. It was not published, since the last "would lead nowhere".

**Cause.** `absolute_target` has the machine asked for targets within the output too. It lacks them, they pass 32 KiB, and `missing_targets` then says that all are missing.

**Fix.** A target within the output is never taken for a machine's file, so no worker lists it as missing.

**Test.** `no_link_is_published_that_dangles_within_an_output_below_a_machines_folder`.

**Found by.** An independent test of the fixes to links among outputs.
