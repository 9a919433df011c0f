# A Snakemake rule's `mv` of a folder splits its hard links (open)

**Showed.** Each hard-linked file in the folder became a separate file of the submitter's.

**Cause.** In the overlay `mv` copies a folder and removes it, which leaves just what `cp -a` and `rm -r` leave.

**Fix.** Names within the folder stay one file, as they would after either command. A link to a file outside it is still split. Taking it for a rename kept a deliberate copy linked to its original, which a later edit then destroyed.

**Cost.** A rule fails if it goes on to change one of those names in place.

**Test.** `test_a_moved_folder_keeps_its_hard_links`, whose second case is expected to fail.

**Found by.** An independent test of the clients.
