# An import that was held up reopened a folder

**Showed.** A second import closed the folder and added a file. The first then gave it the mode that it had listed at its start.

**Cause.** Attributes came from listings of any age, and only a run with a draft was fenced.

**Fix.** A stamp's transaction reads the copy's rights, and widens them only as far as the original is open after that. See [the rules for copies](../closed-copies.md).

**Cost.** A transaction of three requests for each batch of stamps, where there was one.

**Test.** `an_import_that_was_held_up_does_not_reopen_what_a_later_one_has_closed`, which failed before.

**Found by.** An independent test of rights.
